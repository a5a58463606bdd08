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
  for (current_ = 0; current_ < visits.size() && !error; ++current_) {
    Visit& visit = visits[current_];
    const auto [window, member, brick] = visit.queue;
    const auto steps = bench->stepper->advance(
        {member, window, brick, visit.particles.joined(bench->joined), visit_time_max, visit.may_linger},
        *this, *this);
    if (!steps) error = steps.error();
    visit.steps = steps.value_or(0);
    effort.steps += visit.steps;
    effort.particles += visit.particles.bytes() / kit->particle_bytes;
  }
  bench->records.flush();
  effort.field_bytes_generated = field_bytes_loaded;
  return effort;
}

void Work::record(const ParticleHeader& particle, ByteView values) { bench->records.add(particle, values); }

void Work::depart(std::uint32_t window, field::BrickIndex brick, ByteView particle) {
  bench->departures.add(Departure::of(window, brick, particle).key(), particle);
}

void Work::arrive(ByteView particle) {
  bench->arrivals.add(load<NodeId>(&particle[offsetof(ParticleHeader, home)]), particle);
}

Result<field::BrickValues> Work::get(field::BrickKey key) {
  visits[current_].strayed |= key.brick != visits[current_].queue.brick;
  const Pins& pins = visits[current_].pins;
  const auto pinned = pins.find(key);
  const auto slot = pinned != pins.end() ? pinned->second : cache_.claim(kit->id, key);
  if (!slot) return unavailable("the job has stopped");

  if (!slot->filled && kit->from_files()) {
    // Fetching reads each part of a file once in the whole cluster, but the visit must be made again.
    // A step that reaches further than the cache could hold reads the files itself.
    if (pins.size() < std::min<std::size_t>(cache_.capacity_bytes() / 3 / kit->brick_bytes(), 48)) {
      miss = {current_, key};
      return unavailable("a brick has to be fetched");
    }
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
      kit->bricks.box(key.brick).points() * kit->job->field.variables.size() * sizeof(float);
  return {};
}

}  // namespace tidewright::traversal
