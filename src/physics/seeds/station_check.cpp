#include "physics/seeds/station_check.hpp"

#include <fmt/format.h>

#include <set>

#include "field/air.hpp"
#include "job/buried.hpp"
#include "job/samples/samples.hpp"
#include "job/windows.hpp"

namespace tidewright::physics {
namespace {

using Row = job::Samples::Row;

constexpr std::size_t places_max = 200;
constexpr double relief_max = 6500;  // in metres, by which one place has more air above it than another

}  // namespace

Result<> check_stations(const job::Job& job, const field::Bricks& bricks, field::BrickProvider& source) try {
  for (const job::Grid& grid : job.grids) {
    if (!grid.samples) continue;
    Result<job::Samples> samples = job::unpack(*grid.samples);
    TW_TRY(samples);
    std::vector<Row>& rows = samples->rows;
    std::erase_if(rows, [](const Row& row) { return row.is_dropped || row.is_column(); });
    std::ranges::stable_sort(rows, std::greater(), &Row::height);
    field::Sampler sampler(bricks, field::best_instruction_set(), [&](field::BrickKey key) {
      Result<field::BrickValues> values = source.get(key);
      if (!values) throw values.error();
      return std::move(*values);
    });
    const job::Windows windows(job);
    std::set<std::pair<double, double>> places;
    for (const Row& row : rows) {
      if (places.size() == places_max) break;
      if (!places.emplace(row.lon, row.lat).second) continue;
      const Step step = samples->steps_of(row, job.timeline)[0] - 1;
      const field::Vec place = {row.lon, row.lat, job.field.axes[2].points.front()};
      const double time = job.timeline.time_at(step);
      sampler.focus_on(0, bricks.containing(place), windows.snapshots(windows.containing(step)));
      const field::Air air(job.field, sampler);
      const job::Airspace airspace(sampler, place, time);
      if (std::isnan(airspace.top())) continue;
      if (airspace.is_above_top(air.z_at_height(place, time, row.height))) {
        return bad_input(fmt::format(
            R"(sample "{}": the station {} m above ({}, {}) is above the top level, which is {:.0f} m above )"
            "the ground there; move or remove it",
            grid.name, row.height, row.lon, row.lat, air.height({row.lon, row.lat, airspace.top()}, time)));
      }
      // Then every lower station is in the air too, and need not be read.
      if (const double z = air.z_at_height(place, time, row.height + relief_max);
          std::isfinite(z) && !airspace.is_above_top(z))
        break;
    }
  }
  return {};
} catch (const Error& error) {
  return tl::unexpected(error);
}

}  // namespace tidewright::physics
