#include "physics/probe.hpp"

#include <xxhash.h>

#include "job/windows.hpp"
#include "physics/seeds/seeding.hpp"

namespace tidewright::physics {

std::optional<double> Findings::recorded(const std::string& name) const {
  for (std::size_t at = 0; const job::Column& column : columns) {
    if (column.name == name && at + column.bytes() <= record.size()) return column.number_at(&record[at]);
    at += column.bytes();
  }
  return std::nullopt;
}

Result<> Probe::seed(Trajectory trajectory, const std::optional<job::Seed>& row) {
  one_.size = 1;
  const Result<job::ParticleHeader> particle =
      Seeder(job_, bricks_, runner_, provider_).seed(trajectory, row ? &*row : nullptr, one_);
  TW_TRY(particle);
  has_ended_ = particle->ending_at_release() != job::Ending::not_yet || particle->step == job_.timeline.steps;
  one_.step[0] = particle->step;
  one_.time[0] = job_.timeline.time_at(particle->step);
  set_lane(one_.position, 0, particle->position);
  // A built-in record reads the field only for a height.
  if (!job_.physics.builtin.empty() && !job_.field.vertical.has_uneven_walls()) return {};
  return focus();
}

Result<> Probe::focus() {
  const job::Windows windows(job_);
  return runner_.focus_on(provider_, one_.member, bricks_.containing(lane_of(one_.position, 0)),
                          windows.snapshots(windows.containing(one_.step[0])));
}

Result<> Probe::move_to(const OtherParticle& other) {
  const Bytes state(one_.state(0), one_.state(1));
  const std::uint64_t id = one_.id[0];
  runner_.let_go();
  TW_TRY(seed(other.trajectory, other.row));
  std::ranges::copy(state, one_.state(0));
  one_.id[0] = id;
  return {};
}

Result<Findings> Probe::record(Trajectory trajectory, const std::optional<job::Seed>& row,
                               const std::optional<OtherParticle>& in_place_of) {
  runner_.forgive_indices();
  TW_TRY(seed(trajectory, row));
  if (in_place_of) TW_TRY(move_to(*in_place_of).and_then([&] { return take_step(); }));
  return findings();
}

Result<Findings> Probe::findings() {
  const Result<ByteView> record = runner_.record(one_, 1);
  TW_TRY(record);
  const std::set<std::string>& asked = runner_.parameters_asked();
  return Findings{static_cast<std::uint32_t>(8 * divide_up(runner_.state_size(), 8)),
                  runner_.columns(),
                  {asked.begin(), asked.end()},
                  runner_.seeds_with_start(),
                  runner_.values_taken(),
                  Bytes(record->begin(), record->end())};
}

Result<> Probe::take_step() {
  const Result<LaneMask> missing = has_ended_ ? 1 : runner_.step(one_);
  TW_TRY(missing);
  if (!has_ended_ && *missing != 0) return failure("after a fill value a step may do anything");
  Vec position = lane_of(one_.position, 0);
  if (!is_finite(position)) return failure("a NaN has no fixed bits");
  if (*missing == 0) {
    field::Edges(bricks_).settle(position);
    set_lane(one_.position, 0, position);
    one_.time[0] = job_.timeline.time_at(++one_.step[0]);
  }
  return {};
}

// The State is left out, since some of its bytes may mean nothing. What matters of it shows in the record.
Result<std::uint64_t> Probe::step(const std::optional<job::Seed>& row) {
  TW_TRY(seed(0, row));
  TW_TRY(take_step());
  const Vec position = lane_of(one_.position, 0);
  const Result<ByteView> record = runner_.record(one_, 1);
  TW_TRY(record);
  Bytes outcome(record->begin(), record->end());
  append(outcome, bytes_of(position));
  append(outcome, bytes_of(one_.time[0]));
  return XXH3_64bits(outcome.data(), outcome.size());
}

}  // namespace tidewright::physics
