#include "ledger/leg.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/item_size.hpp"

namespace tidewright::ledger {

using job::Ending;
using job::ParticleHeader;

namespace {

// At most, since a visit ends at a snapshot. At least 1.
std::size_t records_in_a_visit(const job::Job& job) {
  const std::vector<double>& times = job.field.times;
  double steps = job.plan.leg_steps;
  if (times.size() > 1) steps = std::min(steps, (times[1] - times[0]) / std::abs(job.timeline.dt));
  return static_cast<std::size_t>(std::max(1.0, std::round(steps / job.timeline.record_every)));
}

}  // namespace

void Arrivals::add(std::size_t i, Step step, Ending ending, ByteView checkpoint) {
  if (count_++ == 0) endings_.assign(roster_.particles(), none);
  endings_[i] = ending;
  if (ending != Ending::not_yet) {
    if (!steps_) steps_ = std::make_unique_for_overwrite<Step[]>(roster_.places());
    steps_[roster_.place_of(i)] = step;
    return;
  }
  if (alive_++ == 0)
    checkpoints_ = std::make_unique_for_overwrite<std::byte[]>(roster_.places() * checkpoint_bytes_);
  copy_small(checkpoint, &checkpoints_[roster_.place_of(i) * checkpoint_bytes_]);
}

std::size_t Arrivals::first_from(std::size_t i) const {
  const std::size_t particles = roster_.particles();
  if (count_ == 0) return particles;
  if (count_ == particles) return i;
  const auto* const bytes = reinterpret_cast<const std::byte*>(endings_.data());
  for (; i + sizeof(std::uint64_t) <= particles; i += sizeof(std::uint64_t))
    if (const auto others = ~load<std::uint64_t>(bytes + i); others != 0)
      return i + std::countr_zero(others) / 8;
  while (i < particles && endings_[i] == none) ++i;
  return i;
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
         std::size_t released, std::shared_ptr<const Arrivals> before, const ParticleSet& candidates)
    : job_(&job),
      key_(key),
      record_bytes_(job.record_bytes()),
      begin_(job.leg_begin(key.leg)),
      end_(job.leg_end(key.leg)),
      last_release_(key.leg + 1 == job.legs() ? end_ : end_ - 1),
      every_(job.timeline.record_every),
      first_row_(begin_ / every_),
      by_every_(every_),
      releases_(std::move(releases)),
      released_(released),
      before_(std::move(before)),
      arrivals_(std::make_shared<Arrivals>(candidates, checkpoint_bytes(job), end_)),
      rows_(divide_up(end_, every_) - first_row_ + 1) {}

void Leg::allocate(std::size_t row) {
  const std::size_t band_rows = records_in_a_visit(*job_), first = row - row % band_rows;
  const std::size_t stride = std::min(band_rows, rows_.size() - first) * record_bytes_;
  std::unique_ptr<std::byte[]>& band = rows_[first].band;
  if (!band) band = std::make_unique_for_overwrite<std::byte[]>(arrivals_->roster().places() * stride);
  rows_[row].values = band.get() + (row - first) * record_bytes_;
  rows_[row].stride = stride;
  rows_[row].filled.resize(divide_up(releases_->steps.size(), 64));
}

// Records come in no order. So the places of a few are found and prefetched before any is written.
std::optional<std::size_t> Leg::take_records(ParticleId first_id, ByteView items,
                                             std::vector<Step>& reached) {
  struct Place {
    std::byte* values;
    std::uint64_t* word;
    std::size_t i;
  };
  const std::size_t reached_before = reached.size();
  const auto differing = with_item_size(record_bytes_, [&](auto size) -> std::optional<std::size_t> {
    constexpr std::size_t head_bytes = sizeof(ParticleId) + sizeof(Step);
    const std::size_t stride = head_bytes + size;
    // In locals, since a store of bytes might change anything else.
    Row* const rows = rows_.data();
    const Divisor by_every = by_every_;
    const Step begin = begin_, end = end_, every = every_, first_row = first_row_;
    const Step* const releases = releases_->steps.data();
    const Roster& roster = arrivals_->roster();
    const bool is_sparse = roster.is_sparse();
    const bool has_late_releases = releases_->last > begin;
    for (ByteView rest = items; rest.size() >= stride;) {
      std::array<Place, 2 * prefetched_items> places;
      const std::byte* values = rest.data() + head_bytes;
      std::size_t count = 0;
      for (std::size_t at = 0; has_late_releases && at < std::min(rest.size(), places.size() * stride);
           at += stride)
        __builtin_prefetch(&releases[load<ParticleId>(&rest[at]) - first_id]);
      for (; count < places.size() && rest.size() >= stride; ++count, rest = rest.subspan(stride)) {
        const std::size_t i = load<ParticleId>(rest.data()) - first_id;
        const auto step = load<Step>(&rest[sizeof(ParticleId)]);
        __builtin_prefetch(rest.data() + KiB);
        if (step < begin || step > end || (is_sparse && !roster.has_place(i))) return i;
        const Step multiple = by_every.quotient(step);
        Row *row = rows + (multiple - first_row), *next = row;
        if (step != multiple * every) {
          const bool may_be_release = step <= releases_->last;
          if (may_be_release && step < releases[i]) return i;
          ++next;
          row += may_be_release && step == releases[i] ? 0 : 1;
        }
        if (!next->is_reached) [[unlikely]] {
          next->is_reached = true;
          reached.push_back(static_cast<Step>(next - rows));
        }
        if (!row->values) [[unlikely]]
          allocate(row - rows);
        places[count] = {row->values + (is_sparse ? roster.place_of(i) : i) * row->stride,
                         &row->filled[i / 64], i};
        __builtin_prefetch(places[count].values, 1);
        if (!std::has_single_bit(std::size_t{size})) __builtin_prefetch(places[count].values + size - 1, 1);
        __builtin_prefetch(places[count].word, 1);
      }
      std::size_t fresh = 0;
      for (const auto [to, word, i] : std::span(places).first(count)) {
        const std::uint64_t bit = std::uint64_t{1} << i % 64;
        if ((*word & bit) == 0) [[likely]] {
          *word |= bit;
          copy_item(values, size, to);
          ++fresh;
        } else if (std::memcmp(to, values, size) != 0) {
          records_ += fresh;
          return i;
        }
        values += stride;
      }
      records_ += fresh;
    }
    return std::nullopt;
  });
  for (Step& row_then_step : std::span(reached).subspan(reached_before)) {
    rows_[row_then_step].is_reached = false;
    row_then_step =
        std::min<std::uint64_t>((std::uint64_t{first_row_} + row_then_step) * every_, job_->timeline.steps);
  }
  return differing;
}

[[gnu::always_inline]] inline std::pair<std::size_t, std::size_t> Leg::rows_due(Course course) const {
  const auto [first, last, released_here, is_alive] = course;
  const Step multiple = by_every_.quotient(last);
  const bool ends_between = !is_alive && last != multiple * every_ && !(released_here && last == first);
  return {by_every_.quotient(first) - first_row_ + (released_here ? 0 : 1),
          std::size_t{multiple - first_row_} + (ends_between ? 2 : 1)};
}

[[gnu::always_inline]] inline Step Leg::step_in(std::size_t row, Course course) const {
  return std::clamp<std::uint64_t>((first_row_ + row) * every_, course.first, course.last);
}

void Leg::for_each_record_due(Course course, auto&& visit) const {
  for (auto [row, end] = rows_due(course); row < end; ++row) visit(step_in(row, course), row);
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
  if (!arrivals_->roster().has_place(i) || step < first_step(i) || step > end_ ||
      ending > Ending::missing_data || (ending == Ending::not_yet) == checkpoint.empty())
    return Verdict::differs;
  arrivals_->add(i, step, ending, checkpoint);
  const auto [first_row, end_row] = rows_due(course_of(i));
  records_due_ += end_row - first_row;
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

std::optional<Step> Leg::owed_before(std::size_t i) const {
  const std::optional<Step> reached = owed_from(i);
  if (!reached) return std::nullopt;
  const bool lacks_first =
      *reached == first_step(i) && is_released_here(i) && !is_filled(i, *reached / every_ - first_row_);
  if (lacks_first) return *reached + 1;
  return static_cast<Step>(std::min<std::uint64_t>((*reached / every_ + 1ULL) * every_, end_));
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

[[gnu::always_inline]] inline bool Leg::gather(std::size_t i, std::span<const Row> rows, std::byte* to,
                                               auto record_bytes) const {
  constexpr std::size_t ahead_bytes = KiB;  // there are more rows than the processor follows by itself
  const std::size_t place = arrivals_->roster().place_of(i);
  for (const Row& row : rows) {
    if (!row.has(i)) return false;
    const std::byte* from = row.values + place * row.stride;
    __builtin_prefetch(from + ahead_bytes);
    copy_item(from, record_bytes, std::exchange(to, to + record_bytes));
  }
  return true;
}

// It looks only at those that have arrived, since most of a shard's particles may have no part in a leg.
Result<SharedBytes> Leg::seal(store::Tally& tally) const {
  const Trajectory first = job_->trajectories_of(key_.shard).first;
  const std::size_t particle_bytes = job_->particle_bytes(), count = releases_->steps.size();
  const Arrivals& arrivals = *arrivals_;
  Bytes particles(arrivals.count() * particle_bytes);
  std::byte* next = particles.data();
  for (std::size_t i = arrivals.first_from(0); i < count; i = arrivals.first_from(i + 1)) {
    if (!takes_part(i)) return tl::unexpected(differing_results(*job_, first + i, end_));
    arrivals.write_particle(i, first + i, std::exchange(next, next + particle_bytes));
  }
  for (std::size_t i = 0; i < count && arrivals.count() != released_ + before_->alive(); ++i)
    if (takes_part(i) != arrivals.has(i)) return tl::unexpected(differing_results(*job_, first + i, end_));

  const std::uint64_t before = store::outcome_of(key_.shard, tally);
  store::ChunkBuilder chunk(*job_, key_, particles, records_);
  std::vector<Step> steps(rows_.size());
  std::vector<double> times(rows_.size());
  Bytes values(rows_.size() * record_bytes_);
  TW_TRY(with_item_size(record_bytes_, [&](auto size) -> Result<> {
    Course course{.first = 1};  // which no particle has
    std::span<const Row> rows;
    for (std::size_t i = arrivals.first_from(0); i < count; i = arrivals.first_from(i + 1)) {
      if (const Course its = course_of(i); course != its) {
        course = its;
        const auto [first_row, end_row] = rows_due(its);
        rows = std::span(rows_).subspan(first_row, end_row - first_row);
        for (std::size_t nth = 0; nth < rows.size(); ++nth) {
          steps[nth] = step_in(first_row + nth, its);
          times[nth] = job_->timeline.time_at(steps[nth]);
        }
      }
      tally.steps += course.last - course.first;
      if (!course.is_alive) {
        ++tally.finished;
        ++tally.endings.at(job::index_of(arrivals.ending(i)));
      }
      if (!gather(i, rows, values.data(), size))
        return tl::unexpected(differing_results(*job_, first + i, course.last));
      const ByteView records(values.data(), rows.size() * size);
      chunk.add(first + i, {steps.data(), rows.size()}, records);
      tally.digest.add(first + i, {times.data(), rows.size()}, records);
    }
    return {};
  }));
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
