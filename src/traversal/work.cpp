#include "traversal/work.hpp"

#include "base/at_work.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;
using ledger::ResultKind;

Task::Effort Work::run() {
  const AtWork at_work(kit->id);
  Effort effort{.visits = visits.size()};
  if (sealing) sealing->run();
  if (seeding) {
    const job::TrajectoryRange range = kit->job->trajectories_of(seeding->shard);
    if (const Result<> done = bench->stepper->seed(range, seeding->rows, bricks, seeding->particles); !done)
      error = done.error();
    effort.particles = range.size();
  }
  if (visits.empty()) return effort;

  const std::uint32_t member = visits.front().queue.member;
  first_of_member_ = member * kit->job->seeding.count;
  bench->departures.clear();
  bench->results.clear();
  std::vector<physics::Visit> planned;
  if (bench->joined.size() < visits.size()) bench->joined.resize(visits.size());
  for (const Visit& visit : visits) {
    planned.push_back({visit.queue.window, visit.queue.brick,
                       visit.particles.joined(bench->joined[planned.size()]), visit.may_linger});
    effort.particles += visit.particles.bytes() / kit->particle_bytes;
  }
  const auto visited = bench->stepper->advance({member, planned, visit_time_max}, bricks, *this);
  if (!visited) error = visited.error();
  for (std::size_t i = 0; visited && i < visits.size(); ++i) {
    visits[i].outcome = (*visited)[i];
    effort.steps += visits[i].outcome.steps;
  }
  effort.field_bytes_generated = bricks.bytes_generated();
  return effort;
}

inline std::byte* Work::add_result(Bundle bundle, Trajectory trajectory, std::size_t rest_bytes) {
  const auto id = static_cast<ledger::ParticleId>(trajectory - first_of_member_);
  std::byte* item = bench->results.extend(bundle.key(), sizeof id + rest_bytes);
  std::memcpy(item, &id, sizeof id);
  return item + sizeof id;
}

void Work::record(std::span<const physics::RecordKey> keys, ByteView values) {
  const std::size_t bytes = kit->job->record_bytes();
  const Step every = kit->job->timeline.record_every;
  for (const physics::RecordKey& key : keys) {
    if (key.step % every == 0) {
      copy_small(values.first(bytes),
                 add_result({key.home, ResultKind::record, key.step}, key.trajectory, bytes));
    } else {
      std::byte* rest = add_result({key.home, ResultKind::odd_record}, key.trajectory, sizeof(Step) + bytes);
      std::memcpy(rest, &key.step, sizeof(Step));
      copy_small(values.first(bytes), rest + sizeof(Step));
    }
    values = values.subspan(bytes);
  }
}

void Work::depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) {
  bench->departures.add_all(Departure{window, brick}.key(), particles, kit->particle_bytes);
}

void Work::arrive(ByteView particles) {
  const std::size_t size = kit->particle_bytes, checkpoint_bytes = ledger::checkpoint_bytes(*kit->job);
  const std::uint32_t leg = kit->leg_of_window(visits.front().queue.window);
  const std::uint32_t next_window = kit->windows.containing(kit->job->leg_end(leg));
  for (; !particles.empty(); particles = particles.subspan(size)) {
    const auto header = load<ParticleHeader>(particles.data());
    const bool audited = (header.flags & ParticleHeader::audit) != 0;
    if (audited) audit_steps += header.step;
    if (header.ending != job::Ending::not_yet) {
      std::byte* rest = add_result({header.home, ResultKind::ending}, header.trajectory,
                                   sizeof(Step) + sizeof(job::Ending));
      std::memcpy(rest, &header.step, sizeof(Step));
      std::memcpy(rest + sizeof(Step), &header.ending, sizeof(job::Ending));
      continue;
    }
    // Whichever node takes over from a lost home releases the particle anew.
    if (!view->alive(header.home)) continue;
    const bool returns =
        !audited && ((header.flags & ParticleHeader::returns) != 0 || ledger::all_return_after(leg));
    std::byte* rest = add_result({header.home, returns ? ResultKind::returned : ResultKind::checkpoint},
                                 header.trajectory, checkpoint_bytes);
    std::memcpy(rest, &header.position, sizeof header.position);
    copy_small(particles.first(size).subspan(sizeof header), rest + sizeof header.position);
    if (returns || audited) continue;
    bench->departures.add(Departure{next_window, kit->bricks.containing(header.position)}.key(),
                          particles.first(size));
  }
}

}  // namespace tidewright::traversal
