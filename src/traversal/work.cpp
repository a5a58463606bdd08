#include "traversal/work.hpp"

#include "field/slab.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;

Task::Effort Work::run() {
  Effort effort{.visits = visits.size()};
  if (sealing) sealing->run();
  if (seeding) {
    const job::TrajectoryRange range = kit->job->trajectories_of(seeding->shard);
    if (const Result<> done = bench->stepper->seed(range, seeding->rows, seeded); !done) error = done.error();
    effort.particles = range.size();
  }
  if (visits.empty()) return effort;
  bench->departures.clear();
  bench->arrivals.clear();
  bench->records.begin(visits.front().queue.member);
  std::vector<physics::Visit> planned;
  if (bench->joined.size() < visits.size()) bench->joined.resize(visits.size());
  for (const Visit& visit : visits) {
    planned.push_back({visit.queue.window, visit.queue.brick,
                       visit.particles.joined(bench->joined[planned.size()]), visit.may_linger});
    effort.particles += visit.particles.bytes() / kit->particle_bytes;
  }
  const auto visited =
      bench->stepper->advance({visits.front().queue.member, planned, visit_time_max}, *this, *this);
  if (!visited) error = visited.error();
  for (std::size_t i = 0; visited && i < visits.size(); ++i) {
    visits[i].strayed = (*visited)[i].strayed;
    effort.steps += visits[i].steps = (*visited)[i].steps;
  }
  bench->records.flush();
  effort.field_bytes_generated = field_bytes_loaded;
  return effort;
}

void Work::record(std::span<const physics::RecordKey> keys, ByteView values) {
  const std::size_t bytes = values.size() / keys.size();
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const auto [trajectory, step, home, flags] = keys[i];
    bench->records.add({.trajectory = trajectory, .step = step, .home = home, .flags = flags},
                       values.subspan(i * bytes, bytes));
  }
}

void Work::depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) {
  for (const std::size_t bytes = kit->particle_bytes; !particles.empty();
       particles = particles.subspan(bytes))
    bench->departures.add(Departure::of(window, brick, particles).key(), particles.first(bytes));
}

void Work::arrive(ByteView particles) {
  for (const std::size_t bytes = kit->particle_bytes; !particles.empty();
       particles = particles.subspan(bytes))
    bench->arrivals.add(load<NodeId>(&particles[offsetof(ParticleHeader, home)]), particles.first(bytes));
}

Result<field::BrickValues> Work::get(field::BrickKey key) {
  std::shared_ptr<supply::Slot> slot;
  for (const Visit& visit : visits)
    if (const auto pinned = visit.pins.find(key); pinned != visit.pins.end()) slot = pinned->second;
  if (!slot) slot = cache_.claim(kit->id, key);
  if (!slot) return unavailable("the job has stopped");

  if (!slot->filled && kit->from_files()) {
    if (!slot->take_to_fill()) {
      const auto own = std::make_shared<std::vector<float>>(kit->bricks.floats_max());
      TW_TRY(fill(key, own->data()));
      return field::BrickValues(own, own->data());
    }
    const Result<> read = fill(key, slot->values.get());
    if (read) std::call_once(slot->finished, [] {});
    slot->filled = read.has_value();
    slot->being_filled = false;
    TW_TRY(read);
  } else if (kit->from_files()) {
    std::call_once(slot->finished,
                   [&] { field::interleave_wind(kit->bricks, key.brick, slot->values.get()); });
  } else if (!slot->filled) {
    std::call_once(slot->finished, [&] { slot->filled = fill(key, slot->values.get()).has_value(); });
  }
  return field::BrickValues(slot, slot->values.get());
}

Result<> Work::fill(field::BrickKey key, float* values) {
  const platform::Instant began = clock_.now();
  TW_TRY(kit->source.fill(key, values));
  time_loading += clock_.now() - began;
  field_bytes_loaded +=
      kit->bricks.start_of(kit->job->field.variables.size(), kit->bricks.box(key.brick)) * sizeof(float);
  return {};
}

}  // namespace tidewright::traversal
