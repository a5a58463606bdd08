#include "physics/seeds/station_check.hpp"

#include <fmt/format.h>

#include <map>

#include "dataset/source.hpp"
#include "field/air.hpp"
#include "field/edges.hpp"
#include "field/maths.hpp"
#include "job/buried.hpp"
#include "job/grid_reach.hpp"
#include "job/samples/samples.hpp"
#include "job/times.hpp"
#include "job/windows.hpp"

namespace tidewright::physics {
namespace {

namespace maths = field::maths;
using Row = job::Samples::Row;

constexpr double overhang_max = 0.01;  // of a layer that counts as under the top

// The centre of a circle of radius 1, and rings of 6 and 12 points.
std::vector<job::Span> points_of_a_circle() {
  std::vector<job::Span> points = {{0, 0}};
  for (const int count : {6, 12})
    for (int n = 0; n < count; ++n) {
      const double angle = 2 * maths::pi * n / count, radius = count / 12.0;
      points.push_back({radius * maths::cos(angle), radius * maths::sin(angle)});
    }
  return points;
}

// The top level's height above the ground. Its functions throw an Error if the field cannot be read.
class Ceiling {
 public:
  Ceiling(const job::Job& job, const field::Bricks& bricks, field::BrickProvider& source)
      : field_(job.field),
        bricks_(bricks),
        whole_(bricks, field::best_instruction_set(), [&source](field::BrickKey key) {
          Result<field::BrickValues> values = source.get(key);
          if (!values) throw values.error();
          return std::move(*values);
        }) {}

  field::BrickIndex brick_at(double lon, double lat) const {
    return wall_bricks_.containing(place_at(lon, lat));
  }
  void look_at(std::uint32_t member, std::array<std::uint32_t, 2> snapshots) {
    member_ = member, snapshots_ = snapshots;
    wall_brick_ = whole_brick_ = std::nullopt;
    least_heights_.clear();
  }

  // It is at least this high throughout a brick, by the least pressure on its ground. On heights it gives 0.
  double least_in(field::BrickIndex brick) {
    if (field_.vertical.heights || !field_.vertical.has_ground()) return 0;
    const auto [found, is_new] = least_heights_.try_emplace(brick);
    if (!is_new) return found->second;
    focus(walls_, wall_brick_, brick);
    const field::Box box = wall_bricks_.box(brick);
    const std::size_t ground = walls_.focus().ground_variable;
    double least = INFINITY;
    for (const std::uint32_t snapshot : snapshots_) {
      const field::BrickValues values = fetch_walls_({member_, snapshot, brick});
      for (std::size_t i = wall_bricks_.start_of(ground, box), end = wall_bricks_.start_of(ground + 1, box);
           i < end; ++i)
        if (const double value = values.get()[i]; value > 0)
          least = std::min(least, value);  // not padding or NaN
    }
    least *= walls_.focus().ground_to_z * field_.vertical.pascals_per_unit;
    return found->second = std::isfinite(least) ? job::height_min(field_, least) : 0;
  }

  // Its height there if that is under `metres`. A gap in the field gives nothing, since particles end in it.
  std::optional<double> if_under(double metres, double lon, double lat, double time) {
    field::Vec place = place_at(lon, lat);
    focus(walls_, wall_brick_, wall_bricks_.containing(place));
    const job::Airspace airspace(walls_, place, time);
    if (std::isnan(airspace.top())) return std::nullopt;
    double height = airspace.top() - airspace.ground();
    if (!field_.vertical.heights) {
      if (metres <= job::height_min(field_, airspace.ground() * field_.vertical.pascals_per_unit))
        return std::nullopt;
      place[2] = airspace.top();
      if (field_.vertical.temperature) focus(whole_, whole_brick_, bricks_.containing(place));
      height = field::Air(field_, field_.vertical.temperature ? whole_ : walls_).height(place, time);
    }
    return height < metres ? std::optional(height) : std::nullopt;
  }

 private:
  field::Vec place_at(double lon, double lat) const {
    field::Vec place = {lon, std::clamp(lat, -90.0, 90.0), field_.axes[2].points.front()};
    edges_.wrap(place);
    return place;
  }
  void focus(field::Sampler& sampler, std::optional<field::BrickIndex>& current, field::BrickIndex brick) {
    if (std::exchange(current, brick) != brick) sampler.focus_on(member_, brick, snapshots_);
  }

  const field::Description& field_;
  const field::Bricks& bricks_;
  const field::Edges edges_{bricks_};
  const field::Bricks wall_bricks_{field_, {.cells = {32, 32, field_.axes[2].cells()}}};
  dataset::Source wall_source_{wall_bricks_, 64 * MiB};
  const field::Sampler::Fetch fetch_walls_ = job::fetch_walls(wall_bricks_, wall_source_);
  field::Sampler walls_{wall_bricks_, field::best_instruction_set(), fetch_walls_};
  field::Sampler whole_;
  std::uint32_t member_ = 0;
  std::array<std::uint32_t, 2> snapshots_{};
  std::optional<field::BrickIndex> wall_brick_, whole_brick_;
  std::map<field::BrickIndex, double> least_heights_;  // in this member, between these snapshots
};

// Those that hold the points of a row's circle, with the centre's first.
std::vector<field::BrickIndex> bricks_of(const job::Job& job, const job::Samples& samples, const Row& row,
                                         const Ceiling& ceiling) {
  static const std::vector<job::Span> points = points_of_a_circle();
  const auto [across, up] = samples.reach_of(row, job.field);
  std::vector<field::BrickIndex> bricks;
  for (const auto [east, north] : points) {
    const field::BrickIndex brick = ceiling.brick_at(row.lon + east * across, row.lat + north * up);
    if (std::ranges::count(bricks, brick) == 0) bricks.push_back(brick);
  }
  return bricks;
}

// Empty if the row's layer is under the top throughout its circle.
std::string why_past_the_top(const job::Job& job, const job::Samples& samples, const Row& row, Step step,
                             Ceiling& ceiling) {
  static const std::vector<job::Span> points = points_of_a_circle();
  const auto [low, high] = samples.layer_of(row);
  const auto [across, up] = samples.reach_of(row, job.field);
  const double time = job.timeline.time_at(step);
  for (const auto [east, north] : points) {
    const std::optional<double> top = ceiling.if_under(high - overhang_max * (high - low),
                                                       row.lon + east * across, row.lat + north * up, time);
    if (!top) continue;
    return fmt::format(
        "the station {} m above ({}, {}) {} above the top level, which is {:.0f} m above the ground "
        "{} at {}",
        row.height, row.lon, row.lat,
        row.height > *top ? "is" : fmt::format("has a layer up to {} m, and so reaches", high), *top,
        east == 0 && north == 0 ? "there" : "within its circle", job::moment_text(time, job.field));
  }
  return {};
}

// Leaves out the rows whose layers are under the top throughout their bricks.
std::vector<Row*> rows_in_doubt(const job::Samples& samples,
                                const std::map<std::vector<field::BrickIndex>, std::vector<Row*>>& by_bricks,
                                Ceiling& ceiling) {
  std::vector<Row*> doubtful;
  for (const auto& [bricks, rows] : by_bricks) {
    double sure = INFINITY;
    for (const field::BrickIndex brick : bricks) sure = std::min(sure, ceiling.least_in(brick));
    for (Row* row : rows)
      if (samples.layer_of(*row)[1] > sure) doubtful.push_back(row);
  }
  return doubtful;
}

// `rows` are in order of time. Returns whether it dropped any.
Result<bool> check_rows(const job::Job& job, const std::string& name, job::Samples& samples,
                        const std::vector<Row*>& rows, Ceiling& ceiling) {
  const job::Windows windows(job);
  const auto steps_of = [&](const Row* row) { return samples.steps_of(*row, job.timeline); };
  bool has_dropped = false;
  std::map<std::array<double, 2>, std::vector<field::BrickIndex>> by_place;
  for (std::uint32_t window = 0; window < windows.count(); ++window) {
    const Step begin = windows.begin(window), end = windows.end(window);
    std::map<std::vector<field::BrickIndex>, std::vector<Row*>> current;
    for (auto row =
             std::ranges::partition_point(rows, [&](const Row* each) { return steps_of(each)[1] <= begin; });
         row != rows.end() && steps_of(*row)[0] <= end; ++row) {
      const auto [bricks, is_new] = by_place.try_emplace({(*row)->lon, (*row)->lat});
      if (is_new) bricks->second = bricks_of(job, samples, **row, ceiling);
      current[bricks->second].push_back(*row);
    }
    for (std::uint32_t member = 0; member < job.field.members; ++member) {
      ceiling.look_at(member, windows.snapshots(window));
      for (Row* row : rows_in_doubt(samples, current, ceiling)) {
        // Between two snapshots the top moves one way, so it is lowest at the first or the last step.
        for (const Step step : steps_of(row)) {
          const std::string why =
              row->is_dropped ? ""
                              : why_past_the_top(job, samples, *row, std::clamp(step, begin, end), ceiling);
          if (why.empty()) continue;
          if (!samples.drops)
            return bad_input(fmt::format(
                R"(sample "{}": {}{}; move or remove it, give a smaller depth, or set outside = "drop")",
                name, why, job.field.members > 1 ? fmt::format(" in member {}", member) : ""));
          row->is_dropped = has_dropped = true;
        }
      }
    }
  }
  return has_dropped;
}

}  // namespace

Result<> check_stations(job::Job& job, const field::Bricks& bricks, field::BrickProvider& source) try {
  for (job::Grid& grid : job.grids) {
    if (!grid.samples) continue;
    Result<job::Samples> samples = job::unpack(*grid.samples);
    TW_TRY(samples);
    std::vector<Row*> doubtful;
    for (const double sure = job::height_min(job.field); Row & row : samples->rows)
      if (!row.is_dropped && !row.is_column() && samples->layer_of(row)[1] > sure) doubtful.push_back(&row);
    if (doubtful.empty()) continue;
    std::ranges::stable_sort(doubtful, {}, &Row::time);
    Ceiling ceiling(job, bricks, source);
    const Result<bool> has_dropped = check_rows(job, grid.name, *samples, doubtful, ceiling);
    TW_TRY(has_dropped);
    if (*has_dropped) grid.samples = job::pack(*samples);
  }
  return {};
} catch (const Error& error) {
  return tl::unexpected(error);
}

}  // namespace tidewright::physics
