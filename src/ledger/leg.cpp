#include "ledger/leg.hpp"

#include <fmt/format.h>

#include "base/item_size.hpp"

namespace tidewright::ledger {

using job::Ending;
using job::ParticleHeader;

namespace {

[[gnu::always_inline]] inline Leg::Verdict enter_record(std::byte* values, std::uint64_t* filled,
                                                        std::size_t i, const std::byte* record, auto size) {
  std::byte* const place = values + i * size;
  const std::uint64_t bit = std::uint64_t{1} << i % 64;
  if (filled[i / 64] & bit) [[unlikely]]
    return std::memcmp(place, record, size) == 0 ? Leg::Verdict::repeated : Leg::Verdict::differs;
  filled[i / 64] |= bit;
  copy_item(record, size, place);
  return Leg::Verdict::fresh;
}

}  // namespace

void Arrivals::add(std::size_t i, Step step, Ending ending, ByteView checkpoint) {
  if (count_++ == 0) endings_.assign(particles_, none);
  endings_[i] = ending;
  if (ending != Ending::not_yet) {
    steps_.resize(particles_);
    steps_[i] = step;
    return;
  }
  if (alive_++ == 0)
    checkpoints_ = std::make_unique_for_overwrite<std::byte[]>(particles_ * checkpoint_bytes_);
  copy_small(checkpoint, &checkpoints_[i * checkpoint_bytes_]);
}

void Arrivals::write_particle(std::size_t i, Trajectory trajectory, std::byte* to) const {
  const auto put = [to](std::size_t offset, auto value) { std::memcpy(to + offset, &value, sizeof value); };
  put(offsetof(ParticleHeader, trajectory), trajectory);
  put(offsetof(ParticleHeader, step), step(i));
  put(offsetof(ParticleHeader, home), no_node);
  put(offsetof(ParticleHeader, ending), endings_[i]);
  if (!is_alive(i)) return;
  std::memcpy(to + offsetof(ParticleHeader, position), checkpoint(i).data(), sizeof(field::Vec));
  copy_small(checkpoint(i).subspan(sizeof(field::Vec)), to + sizeof(ParticleHeader));
}

Leg::Leg(const job::Job& job, store::ChunkKey key, std::shared_ptr<const Releases> releases,
         std::size_t released, std::shared_ptr<const Arrivals> before)
    : job_(&job),
      key_(key),
      record_bytes_(job.record_bytes()),
      begin_(job.leg_begin(key.leg)),
      end_(job.leg_end(key.leg)),
      every_(job.timeline.record_every),
      first_row_(begin_ / every_),
      releases_(std::move(releases)),
      released_(released),
      before_(std::move(before)),
      arrivals_(std::make_shared<Arrivals>(releases_->steps.size(), checkpoint_bytes(job), end_)),
      rows_(divide_up(end_, every_) - first_row_ + 1) {}

void Leg::allocate(Row& row) const {
  row.values = std::make_unique_for_overwrite<std::byte[]>(releases_->steps.size() * record_bytes_);
  row.filled.resize(divide_up(releases_->steps.size(), 64));
}

std::optional<std::size_t> Leg::row_of(Step step) const {
  if (step < begin_ || step > end_ || step % every_ != 0) return std::nullopt;
  return step / every_ - first_row_;
}

std::optional<std::size_t> Leg::take_records(std::size_t row, ParticleId first_id, ByteView items) {
  Row& kept = rows_[row];
  if (!kept.values) allocate(kept);
  return with_item_size(record_bytes_, [&](auto size) {
    // In locals, since a store of bytes might change anything else.
    std::byte* const values = kept.values.get();
    std::uint64_t* const filled = kept.filled.data();
    const std::size_t stride = sizeof(ParticleId) + size;
    const std::byte *const end = items.data() + items.size(), *ahead = items.data();
    const ParticleId first = first_id;
    const auto announce_next = [&] {
      const std::size_t i = load<ParticleId>(std::exchange(ahead, ahead + stride)) - first;
      __builtin_prefetch(values + i * size, 1);
      __builtin_prefetch(filled + i / 64, 1);
    };
    for (std::size_t count = 0; count < prefetched_items && ahead < end; ++count) announce_next();
    std::optional<std::size_t> differing;
    std::size_t fresh = 0;
    for (const std::byte* item = items.data(); item < end && !differing; item += stride) {
      if (ahead < end) announce_next();
      const std::size_t i = load<ParticleId>(item) - first;
      const Verdict verdict = enter_record(values, filled, i, item + sizeof(ParticleId), size);
      if (verdict == Verdict::fresh) ++fresh;
      if (verdict == Verdict::differs) differing = i;
    }
    records_ += fresh;
    return differing;
  });
}

Leg::Verdict Leg::take_record(std::size_t i, std::size_t row, ByteView values) {
  Row& kept = rows_[row];
  if (!kept.values) allocate(kept);
  const Verdict verdict =
      enter_record(kept.values.get(), kept.filled.data(), i, values.data(), record_bytes_);
  if (verdict == Verdict::fresh) ++records_;
  return verdict;
}

Leg::Verdict Leg::take_odd_record(std::size_t i, Step step, ByteView values) {
  if (step < first_step(i) || step > end_ || step % every_ == 0) return Verdict::differs;
  return take_record(i, step / every_ - first_row_ + (step == releases_->steps[i] ? 0 : 1), values);
}

void Leg::for_each_record_due(Course course, auto&& visit) const {
  const auto [first, last, released_here, is_alive] = course;
  if (released_here) visit(first, first / every_ - first_row_);
  for (Step multiple = first / every_ + 1; multiple <= last / every_; ++multiple)
    visit(multiple * every_, multiple - first_row_);
  if (!is_alive && last % every_ != 0 && !(released_here && last == first))
    visit(last, last / every_ - first_row_ + 1);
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
  if (const Course course = course_of(i); last_course_ != course) {
    last_course_ = course;
    last_records_due_ = 0;
    for_each_record_due(course, [this](Step, std::size_t) { ++last_records_due_; });
  }
  records_due_ += last_records_due_;
  return Verdict::fresh;
}

std::optional<Step> Leg::owed_from(std::size_t i) const {
  if (!takes_part(i)) return std::nullopt;
  Step reached = first_step(i);
  if (arrivals_->has(i)) {
    bool owed = false;
    for_each_record_due(course_of(i), [&](Step step, std::size_t row) {
      if (!(owed |= !is_filled(i, row))) reached = step;
    });
    return owed ? std::optional(reached) : std::nullopt;
  }
  if (is_released_here(i) && !is_filled(i, reached / every_ - first_row_)) return reached;
  for (Step multiple = reached / every_ + 1; multiple <= end_ / every_ && is_filled(i, multiple - first_row_);
       ++multiple)
    reached = multiple * every_;
  return reached;
}

// A particle is owed from where it begins, or from the last record before one that is missing.
std::uint64_t Leg::may_be_owed_from(std::size_t word, Step first, Step last) const {
  if (released_ > 0 && releases_->last > begin_) return ~std::uint64_t{0};
  std::uint64_t bits = 0;
  if (first <= begin_) bits = ~filled_word(word, 1) | (released_ > 0 ? ~filled_word(word, 0) : 0);
  for (std::size_t row = std::max(first, begin_) / every_ - first_row_; row <= last / every_ - first_row_;
       ++row) {
    const bool is_last = row + first_row_ == end_ / every_;
    bits |= is_last && row == 0 ? ~std::uint64_t{0}
                                : filled_word(word, row) & ~(is_last ? 0 : filled_word(word, row + 1));
  }
  return bits;
}

bool Leg::has_heard_of(std::size_t i) const {
  for (std::size_t row = 0; row < rows_.size(); ++row)
    if (is_filled(i, row)) return true;
  return arrivals_->has(i);
}

bool Leg::gather(std::size_t i, std::span<const Row* const> rows, std::byte* to) const {
  constexpr std::size_t ahead_bytes = 256;  // there are more rows than the processor follows by itself
  return with_item_size(record_bytes_, [=](auto size) {
    std::byte* place = to;
    for (const Row* row : rows) {
      if (!row->has(i)) return false;
      const std::byte* from = &row->values[i * size];
      __builtin_prefetch(from + ahead_bytes);
      copy_item(from, size, std::exchange(place, place + size));
    }
    return true;
  });
}

Result<SharedBytes> Leg::seal(store::Tally& tally) const {
  const Trajectory first = job_->trajectories_of(key_.shard).first;
  const std::size_t particle_bytes = job_->particle_bytes();
  Bytes particles(arrivals_->count() * particle_bytes);
  std::byte* next = particles.data();
  for (std::size_t i = 0; i < releases_->steps.size(); ++i) {
    if (takes_part(i) != arrivals_->has(i)) return tl::unexpected(differing_results(*job_, first + i, end_));
    if (arrivals_->has(i))
      arrivals_->write_particle(i, first + i, std::exchange(next, next + particle_bytes));
  }

  const std::uint64_t before = store::outcome_of(key_.shard, tally);
  store::ChunkBuilder chunk(*job_, key_, particles, records_);
  std::optional<Course> course;
  std::vector<Step> steps;
  std::vector<double> times;
  std::vector<const Row*> rows;
  Bytes values;
  for (std::size_t i = 0; i < releases_->steps.size(); ++i) {
    if (!arrivals_->has(i)) continue;
    if (const Course its = course_of(i); course != its) {
      course = its;
      steps.clear();
      times.clear();
      rows.clear();
      for_each_record_due(its, [&](Step step, std::size_t row) {
        steps.push_back(step);
        times.push_back(job_->timeline.time_at(step));
        rows.push_back(&rows_[row]);
      });
      values.resize(rows.size() * record_bytes_);
    }
    tally.steps += course->last - course->first;
    if (!course->is_alive) {
      ++tally.finished;
      ++tally.endings.at(job::index_of(arrivals_->ending(i)));
    }
    if (!gather(i, rows, values.data()))
      return tl::unexpected(differing_results(*job_, first + i, course->last));
    chunk.add(first + i, steps, values);
    tally.digest.add(first + i, times, values);
  }
  SharedBytes sealed = std::move(chunk).seal(tally, before);
  tally.bytes += sealed->size();
  return sealed;
}

Marks Leg::opening() const {
  const Trajectory first = job_->trajectories_of(key_.shard).first;
  Marks marks = 0;
  for (std::size_t i = 0; i < releases_->steps.size() && !job_->grids.empty(); ++i)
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
