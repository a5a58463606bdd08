#include "store/query/question.hpp"

#include "base/processor_time.hpp"
#include "store/query/excerpt.hpp"
#include "store/query/mapper.hpp"
#include "store/query/matcher.hpp"

namespace tidewright::store::query {
namespace {

constexpr std::chrono::milliseconds turn{100};  // of processor time; then others' queries come first
constexpr std::size_t fed_bytes_max = 8 * MiB;  // so that records which pack well give no larger an answer
constexpr std::size_t rows_at_once = 512;
constexpr std::uint32_t unchosen = ~0U;

bool is_sound(const Question& question) {
  const auto overlap = [](Place a, Place b) { return a.offset + a.bytes() > b.offset; };
  const auto fits = [&](Place column) { return column.fits(question.record_bytes); };
  return question.slice_trajectories > 0 &&
         std::ranges::is_sorted(question.periods, {}, &job::Period::last) &&
         std::ranges::all_of(question.columns, fits) &&
         std::ranges::adjacent_find(question.columns, overlap) == question.columns.end();
}

Result<std::unique_ptr<Pass>> pass_for(const Question& question, const Query& query) {
  if (const auto* condition = std::get_if<Condition>(&question.kind))
    return make_matcher(question, *condition, query);
  if (const auto* map = std::get_if<Map>(&question.kind)) return make_mapper(question, *map, query);
  return make_excerpter(question, query.with_endings);
}

// Gives a pass the rows of the chosen trajectories.
class Feeder {
 public:
  Feeder(const Question& question, const Query& query)
      : format_{question.slice_trajectories, question.record_bytes}, places_(query.trajectories) {
    for (std::uint32_t row = 0, place = 0; row < query.trajectories; ++row)
      places_[row] = query.has_chosen(row) ? place++ : unchosen;
  }

  Result<> feed(const Slices::Leg& leg, Pass& pass) {
    if (leg.sizes.empty()) return {};
    if (leg.sizes.size() != divide_up(places_.size(), format_.trajectories)) return malformed();
    ByteView rest = leg.bytes;
    std::size_t first = 0;
    for (const std::uint32_t size : leg.sizes) {
      const std::size_t count = std::min<std::size_t>(format_.trajectories, places_.size() - first);
      std::size_t kept = rows_.size();
      const bool is_wanted = std::ranges::min(std::span(places_).subspan(first, count)) != unchosen;
      if (is_wanted && !add_rows(rest.first(size), format_, count, rows_, rooms_)) return malformed();
      for (SliceRow& row : std::span(rows_).subspan(kept)) {
        row.index = places_[first + row.index];
        fed_bytes_ += row.values.size();
        if (row.index != unchosen) rows_[kept++] = row;
      }
      rows_.resize(kept);
      rest = rest.subspan(size);
      first += count;
      if (kept < rows_at_once && first < places_.size()) continue;
      TW_TRY(pass.take(rows_));
      rows_.clear();
      rooms_.clear();
    }
    return {};
  }
  std::size_t fed_bytes() const { return fed_bytes_; }

 private:
  const SliceFormat format_;
  std::vector<std::uint32_t> places_;
  std::vector<SliceRow> rows_;
  Rooms rooms_;
  std::size_t fed_bytes_ = 0;
};

Result<> work_out(const Query& query, std::span<const Slices::Leg> legs, Finding& finding) {
  const auto began = processor_time();
  const std::optional<Question> question = wire::decode<Question>(query.question);
  if (!question || !is_sound(*question) || query.trajectories > Query::trajectories_max ||
      query.chosen.size() != divide_up(query.trajectories, 8U))
    return malformed();
  const Result<std::unique_ptr<Pass>> pass = pass_for(*question, query);
  TW_TRY(pass);
  Feeder feeder(*question, query);
  for (const Slices::Leg& leg : legs) {
    TW_TRY(feeder.feed(leg, **pass));
    finding.legs.push_back({leg.before, leg.outcome});
    if (!leg.sizes.empty() && (processor_time() - began > turn || feeder.fed_bytes() > fed_bytes_max)) break;
  }
  (*pass)->finish(finding);
  return {};
}

}  // namespace

Place Place::of(const job::Job& job, std::size_t column) {
  Place place{.type = job.physics.columns.at(column).type};
  for (const job::Column& before : std::span(job.physics.columns).first(column))
    place.offset += before.bytes();
  return place;
}

Question Question::about(const job::Job& job, const job::Selection& selection) {
  const SliceFormat format = SliceFormat::of(job);
  Question question{format.trajectories, format.record_bytes, selection.periods};
  for (const std::uint32_t column : selection.columns) question.columns.push_back(Place::of(job, column));
  return question;
}

std::size_t Question::kept_bytes() const {
  std::size_t bytes = 0;
  for (const Place column : columns) bytes += column.bytes();
  return bytes;
}

Finding answer(const Query& query, std::span<const Slices::Leg> legs) {
  Finding finding;
  if (Result<> done = work_out(query, legs, finding); !done) return {.error = std::move(done.error())};
  return finding;
}

}  // namespace tidewright::store::query
