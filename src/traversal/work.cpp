#include "traversal/work.hpp"

#include "base/at_work.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;

Task::Effort Work::run() {
  const AtWork at_work(kit->id);
  Effort effort{.visits = visits.size()};
  if (sealing) sealing->run();
  if (seeding) {
    const job::TrajectoryRange range = kit->job->trajectories_of(seeding->shard);
    if (const Result<> done = bench->stepper->seed(range, seeding->rows, provider_, seeded); !done)
      error = done.error();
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
      bench->stepper->advance({visits.front().queue.member, planned, visit_time_max}, provider_, *this);
  if (!visited) error = visited.error();
  for (std::size_t i = 0; visited && i < visits.size(); ++i) {
    visits[i].strayed = (*visited)[i].strayed;
    effort.steps += visits[i].steps = (*visited)[i].steps;
  }
  bench->records.flush();
  effort.field_bytes_generated = provider_.bytes_generated();
  time_loading = provider_.time_loading();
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

}  // namespace tidewright::traversal
