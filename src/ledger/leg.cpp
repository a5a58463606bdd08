#include "ledger/leg.hpp"

#include <fmt/format.h>

namespace tidewright::ledger {

using job::Ending;
using job::ParticleHeader;

void Arrivals::add(std::size_t i, Step step, Ending ending, ByteView checkpoint) {
  if (count_++ == 0) {
    steps_.resize(particles_);
    endings_.assign(particles_, none);
  }
  steps_[i] = step;
  endings_[i] = ending;
  if (ending != Ending::not_yet) return;
  if (alive_++ == 0)
    checkpoints_ = std::make_unique_for_overwrite<std::byte[]>(particles_ * checkpoint_bytes_);
  copy_small(checkpoint, &checkpoints_[i * checkpoint_bytes_]);
}

void Arrivals::append_particle(std::size_t i, Trajectory trajectory, Bytes& to) const {
  ParticleHeader header{.trajectory = trajectory, .step = steps_[i], .ending = endings_[i]};
  const std::size_t at = to.size();
  to.resize(at + sizeof header + checkpoint_bytes_ - sizeof header.position);
  if (is_alive(i)) {
    header.position = load<field::Vec>(checkpoint(i).data());
    copy_small(checkpoint(i).subspan(sizeof header.position), to.data() + at + sizeof header);
  }
  std::memcpy(&to[at], &header, sizeof header);
}

Leg::Leg(const job::Job& job, store::ChunkKey key, Releases releases, std::size_t released,
         std::shared_ptr<const Arrivals> before)
    : job_(&job),
      key_(key),
      record_bytes_(job.record_bytes()),
      begin_(job.leg_begin(key.leg)),
      end_(job.leg_end(key.leg)),
      every_(job.timeline.record_every),
      releases_(std::move(releases)),
      released_(released),
      before_(std::move(before)),
      arrivals_(std::make_shared<Arrivals>(releases_->size(), checkpoint_bytes(job))),
      rows_(divide_up(end_, every_) - begin_ / every_ + 1) {}

std::optional<std::size_t> Leg::row_of(Step step) const {
  if (step < begin_ || step > end_ || step % every_ != 0) return std::nullopt;
  return step / every_ - begin_ / every_;
}

Leg::Verdict Leg::take_odd_record(std::size_t i, Step step, ByteView values) {
  if (step < first_step(i) || step > end_ || step % every_ == 0) return Verdict::differs;
  return take_record(i, step / every_ - begin_ / every_ + (step == (*releases_)[i] ? 0 : 1), values);
}

void Leg::for_each_record_due(std::size_t i, auto&& visit) const {
  const Step first = first_step(i), last = arrivals_->step(i), first_row = begin_ / every_;
  const bool released_here = is_released_here(i);
  if (released_here) visit(first, first / every_ - first_row);
  for (Step multiple = first / every_ + 1; multiple <= last / every_; ++multiple)
    visit(multiple * every_, multiple - first_row);
  if (!arrivals_->is_alive(i) && last % every_ != 0 && !(released_here && last == first))
    visit(last, last / every_ - first_row + 1);
}

Leg::Verdict Leg::take_arrival(std::size_t i, Step step, Ending ending, ByteView checkpoint) {
  if (arrivals_->has(i)) {
    // Some bytes of a State may mean nothing. A difference in the rest shows in a record.
    const bool same =
        arrivals_->step(i) == step && arrivals_->ending(i) == ending &&
        (!arrivals_->is_alive(i) || checkpoint.empty() ||
         std::memcmp(checkpoint.data(), arrivals_->checkpoint(i).data(), sizeof(field::Vec)) == 0);
    return same ? Verdict::repeated : Verdict::differs;
  }
  if (step < first_step(i) || step > end_ || ending > Ending::missing_data ||
      (ending == Ending::not_yet) == checkpoint.empty())
    return Verdict::differs;
  arrivals_->add(i, step, ending, checkpoint);
  for_each_record_due(i, [this](Step, std::size_t) { ++records_due_; });
  return Verdict::fresh;
}

std::optional<Step> Leg::owed_from(std::size_t i) const {
  if (!takes_part(i)) return std::nullopt;
  Step reached = first_step(i);
  if (arrivals_->has(i)) {
    bool owed = false;
    for_each_record_due(i, [&](Step step, std::size_t row) {
      if (!(owed |= !is_filled(i, row))) reached = step;
    });
    return owed ? std::optional(reached) : std::nullopt;
  }
  const Step first_row = begin_ / every_;
  if (is_released_here(i) && !is_filled(i, reached / every_ - first_row)) return reached;
  for (Step multiple = reached / every_ + 1; multiple <= end_ / every_ && is_filled(i, multiple - first_row);
       ++multiple)
    reached = multiple * every_;
  return reached;
}

bool Leg::has_heard_of(std::size_t i) const {
  for (std::size_t row = 0; row < rows_.size(); ++row)
    if (is_filled(i, row)) return true;
  return arrivals_->has(i);
}

Result<SharedBytes> Leg::seal(store::Tally& tally) const {
  const Trajectory first = job_->trajectories_of(key_.shard).first;
  Bytes particles;
  particles.reserve(arrivals_->count() * job_->particle_bytes());
  for (std::size_t i = 0; i < releases_->size(); ++i) {
    if (takes_part(i) != arrivals_->has(i)) return tl::unexpected(differing_results(*job_, first + i, end_));
    if (arrivals_->has(i)) arrivals_->append_particle(i, first + i, particles);
  }

  const std::uint64_t before = store::outcome_of(key_.shard, tally);
  store::ChunkBuilder chunk(*job_, key_, particles, records_);
  for (std::size_t i = 0; i < releases_->size(); ++i) {
    if (!arrivals_->has(i)) continue;
    tally.steps += arrivals_->step(i) - first_step(i);
    if (!arrivals_->is_alive(i)) {
      ++tally.finished;
      ++tally.endings.at(job::index_of(arrivals_->ending(i)));
    }
    bool whole = true;
    for_each_record_due(i, [&](Step step, std::size_t row) {
      if (!(whole &= is_filled(i, row))) return;
      const ByteView values(&rows_[row].values[i * record_bytes_], record_bytes_);
      chunk.add(first + i, step, values);
      tally.digest.add(first + i, job_->timeline.time_at(step), values);
    });
    if (!whole) return tl::unexpected(differing_results(*job_, first + i, arrivals_->step(i)));
  }
  SharedBytes sealed = std::move(chunk).seal(tally, before);
  tally.bytes += sealed->size();
  return sealed;
}

Marks Leg::opening() const {
  const Trajectory first = job_->trajectories_of(key_.shard).first;
  Marks marks = 0;
  for (std::size_t i = 0; i < releases_->size() && !job_->grids.empty(); ++i)
    if (takes_part(i)) marks += mark_of(first + i, first_step(i));
  return marks;
}

Error differing_results(const job::Job& job, Trajectory trajectory, Step step) {
  return {Error::Kind::failure,
          fmt::format(
              "the physics is not deterministic: two runs of particle {} (trajectory {}) differ by step {}; "
              "it may depend only on its arguments, and must take chance from tw::Random",
              trajectory % job.seeding.count, trajectory, step)};
}

}  // namespace tidewright::ledger
