#include "export/starts_among_records.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <cmath>

#include "export/earlier_export.hpp"
#include "export/unnamed_inputs.hpp"
#include "job/inputs.hpp"

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;
using Place = std::array<double, 2>;
using TakeStart = std::function<Result<>(Place)>;

constexpr std::size_t starts_at_once = 1 << 22;  // the file is read again for each lot
constexpr std::uint64_t trajectories_at_once = 1 << 20;

double rounded(double x, int decimals) {
  static constexpr std::array scales = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8};
  return std::rint(x * scales[decimals]) / scales[decimals];
}

// Nobody types such a number, and no other run arrives at it.
bool has_every_digit(double x) { return x != static_cast<float>(x) && std::abs(x - rounded(x, 6)) > 1e-11; }

// Some starts, each under several keys, and which records have those keys.
class Lot {
 public:
  explicit Lot(std::span<const Place> starts) : starts_(starts) {
    for (const auto [x, y] : starts)
      while (decimals_ <= decimals_max && (rounded(x, decimals_) != x || rounded(y, decimals_) != y))
        ++decimals_;
    for (const Place& start : starts) {
      if (are_rounded()) keys_.push_back(key_of_rounded(start));
      for (const int axis : {0, 1})
        if (has_every_digit(start[axis])) keys_.push_back(key_of(axis, start[axis]));
    }
    std::ranges::sort(keys_);
    keys_.erase(std::ranges::unique(keys_).begin(), keys_.end());
    seen_.resize(keys_.size());
  }

  bool is_telling() const { return !keys_.empty(); }

  void take(std::uint64_t row, Place place, bool rows_begin_at_release) {
    const bool is_first = std::exchange(rows_, row + 1) == row;
    const std::uint8_t as = is_first && rows_begin_at_release ? released : reached;
    for (const int axis : {0, 1}) note(key_of(axis, place[axis]), as);
    if (are_rounded()) note(key_of_rounded(place), as);
  }

  // A start has every digit of a later record's x or y, or all are later records that were rounded.
  bool has_found_them(bool rows_begin_at_release) const {
    std::size_t rounded_reached = 0, rounded_released = 0;
    for (const auto [x, y] : starts_) {
      const bool has_x = seen(key_of(0, x)) == reached, has_y = seen(key_of(1, y)) == reached;
      // Where the releases are not known, one coordinate may be a seed's that the wind never changed.
      if (rows_begin_at_release ? has_x || has_y : has_x && has_y) return true;
      const std::uint8_t as = are_rounded() ? seen(key_of_rounded({x, y})) : 0;
      rounded_reached += (as & reached) != 0 ? 1 : 0;
      rounded_released += (as & released) != 0 ? 1 : 0;
    }
    return rounded_reached == starts_.size() && 2 * rounded_released < starts_.size();
  }

 private:
  static constexpr std::uint8_t released = 1, reached = 2;
  static constexpr int decimals_min = 3, decimals_max = 8;

  static std::uint64_t key_of(int axis, double x) { return XXH3_64bits_withSeed(&x, sizeof x, axis); }
  std::uint64_t key_of_rounded(Place place) const {
    for (double& x : place) x = rounded(x, decimals_) + 0.0;
    return XXH3_64bits(&place, sizeof place);
  }
  bool are_rounded() const { return decimals_ >= decimals_min && decimals_ <= decimals_max; }

  std::optional<std::size_t> find(std::uint64_t key) const {
    const auto found = std::ranges::lower_bound(keys_, key);
    return found != keys_.end() && *found == key ? std::optional(found - keys_.begin()) : std::nullopt;
  }
  void note(std::uint64_t key, std::uint8_t as) {
    if (const auto at = find(key)) seen_[*at] |= as;
  }
  std::uint8_t seen(std::uint64_t key) const {
    const auto at = find(key);
    return at ? seen_[*at] : 0;
  }

  std::span<const Place> starts_;
  int decimals_ = 0;  // that are enough for all
  std::vector<std::uint64_t> keys_;
  std::vector<std::uint8_t> seen_;
  std::uint64_t rows_ = 0;
};

// The first record of each. Most have one at the job's start, so only the others are read whole.
Result<> for_each_first_record(const job::Job& job, const Select& select, job::TrajectoryRange range,
                               const TakeStart& take) {
  const std::vector<job::Column>& columns = job.physics.columns;
  job::Selection selection{.trajectories = job::Trajectories({range})};
  for (const char* name : job.field.radius > 0 ? std::array{"lon", "lat"} : std::array{"x", "y"}) {
    const auto column = std::ranges::find(columns, name, &job::Column::name);
    if (column == columns.end()) return {};
    selection.columns.push_back(column - columns.begin());
  }
  const job::Column &x = columns[selection.columns[0]], &y = columns[selection.columns[1]];
  const bool x_is_first = selection.columns[0] < selection.columns[1];
  std::ranges::sort(selection.columns);
  for (const Step last : {Step{0}, job.timeline.steps}) {
    if (selection.trajectories.size() == 0) break;
    selection.periods = {{0, last}};
    std::vector<job::TrajectoryRange> later;
    const auto sink = [&](std::span<const job::Track> tracks) -> Result<> {
      for (const job::Track& track : tracks) {
        if (!track.steps.empty())
          TW_TRY(take({x.number_at(&track.values[x_is_first ? 0 : y.bytes()]),
                       y.number_at(&track.values[x_is_first ? x.bytes() : 0])}));
        else if (last == 0 || track.ending == job::Ending::not_yet)
          job::extend(later, track.trajectory);
      }
      return {};
    };
    TW_TRY(select(selection)({0, selection.trajectories.size()}, sink));
    selection.trajectories = job::Trajectories(std::move(later));
  }
  return selection.trajectories.size() == 0 ? Result<>() : failure("some particles have no record yet");
}

// No fewer than for_each_start() gives.
std::uint64_t starts_max(const job::Job& job) {
  const job::Seeding& seeding = job.seeding;
  return seeding.releases.empty() ? job.seed_rows()
                                  : seeding.releases.size() + seeding.continued * job.field.members;
}

// Those that the job was given, and did not draw.
Result<> for_each_start(const job::Job& job, const Select& select, const TakeStart& take) {
  const job::Seeding& seeding = job.seeding;
  for (const job::Release& release : seeding.releases) {
    const auto& [x, y, z] = release.region;
    if (x[0] == x[1] && y[0] == y[1]) TW_TRY(take({x[0], y[0]}));
  }
  const std::uint64_t count = seeding.releases.empty() && seeding.listed ? seeding.count : seeding.continued;
  for (std::uint64_t member = 0; member < (seeding.continued > 0 ? job.field.members : 1); ++member) {
    const Trajectory base = member * seeding.count;
    for (std::uint64_t first = 0; first < count; first += trajectories_at_once)
      TW_TRY(for_each_first_record(
          job, select, {base + first, base + std::min(first + trajectories_at_once, count)}, take));
  }
  return {};
}

}  // namespace

Result<> check_gave_no_start(const fs::path& out, const job::Job& job, JobId id, const Select& select) {
  const fs::path path = out.has_filename() ? out : out.parent_path();
  if (std::error_code ignored; !may_have_unnamed_inputs(job) || !fs::exists(path, ignored)) return {};
  EarlierExport earlier;
  const auto unwanted = [&](const EarlierExport& found) { return earlier = found, false; };
  // What is no export of trajectories is left to check_is_no_unnamed_input().
  if (!read_earlier_export(path, unwanted, {}) || earlier.kind != EarlierExport::Kind::trajectories ||
      (!job.sampled_seeds.empty() && earlier.seeds == mark_of_seeds(job)) ||
      (is_older(job) && earlier.seeds == mark_of_older_job(id)))
    return {};

  std::vector<Place> starts;
  bool has_found = false;
  const auto seek = [&]() -> Result<> {
    Lot lot(starts);
    TW_TRY(read_earlier_export(
        path, [&](const EarlierExport&) { return lot.is_telling(); },
        [&](std::uint64_t row, const field::Vec& at, bool is_at_start) {
          lot.take(row, {at[0], at[1]}, !earlier.is_selection || (is_at_start && is_older(job)));
        }));
    has_found = lot.is_telling() && lot.has_found_them(!earlier.is_selection);
    starts.clear();
    return has_found ? failure("found") : Result<>();
  };
  std::vector<field::Vec> sample;
  std::uint64_t row = 0, nth = 0;
  const Result<> sought = for_each_start(job, select, [&](Place start) {
                            if (row++ == job::sampled_row(starts_max(job), nth)) {
                              ++nth;
                              if (std::isfinite(start[0] + start[1]))
                                sample.push_back({start[0], start[1], NAN});
                            }
                            if (std::isfinite(start[0] + start[1])) starts.push_back(start);
                            return starts.size() < starts_at_once ? Result<>() : seek();
                          }).and_then(seek);
  if (sought && is_older(job)) {  // with the sample that a newer job brings along
    job::Job sampled = job;
    sampled.sampled_seeds = std::move(sample);
    sampled.seeds_hash = id;
    has_found = !check_is_no_unnamed_input(path, sampled);
  }
  if (sought && !has_found) return {};
  return bad_input(fmt::format(
      "-o {}: {}, so it may be the job's own input; remove it, or choose another name", out.string(),
      has_found ? "its trajectories lead to this job's seeds"
                : fmt::format("it cannot be compared with this job's seeds ({})", sought.error().message)));
}

}  // namespace tidewright::exports
