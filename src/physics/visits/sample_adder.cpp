#include "physics/visits/sample_adder.hpp"

#include <fmt/format.h>

#include "field/air.hpp"
#include "field/layer.hpp"

namespace tidewright::physics {
namespace {

constexpr int near_lanes_min = 8;  // for fewer, a batch's heights cost more than they save

}  // namespace

void SampleAdder::begin(std::uint32_t member) {
  member_ = member;
  for (Plan& plan : plans_) plan.sums = {};
}

void SampleAdder::take(sums::Entries& into) {
  for (Plan& plan : plans_) {
    const sums::Cell first = cells_.range_of({plan.grid, member_, 0}).first;
    for (const auto& [cell, both] : std::exchange(plan.sums, {})) {
      into.push_back({first + cell, sums::Sum::of_ones(both.first)});
      into.push_back({first + cell + job_.grids[plan.grid].cells(), both.second});
    }
  }
}

Result<> SampleAdder::read(const Bunch& bunch, LaneMask lanes, auto at_once, auto alone, Values& values) {
  if ((lanes & ~values.known) == 0) return {};
  values.known |= lanes;  // all are read again, since those that are not asked for are spoilt
  return runner_.read([&](field::Sampler& sampler) {
    (runner_.air_lanes().*at_once)(values.known, bunch.position, bunch.time, values.by_lane);
    for (LaneMask rest =
             values.known & field::beyond(sampler.set(), values.by_lane, std::numeric_limits<double>::max());
         rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      values.by_lane[lane] =
          (field::Air(job_.field, sampler).*alone)(lane_of(bunch.position, lane), bunch.time[lane]);
    }
  });
}

Result<> SampleAdder::add_to_all(const Bunch& bunch, LaneMask lanes, const Known& known) {
  if (plans_.empty()) {
    std::vector<Plan> plans;
    for (std::uint32_t nth = 0; nth < job_.grids.size(); ++nth) {
      const job::Grid& grid = job_.grids[nth];
      if (!grid.samples) continue;
      const auto finder = job::SampleFinder::of(job_, *grid.samples);
      TW_TRY(finder);
      Plan& plan = plans.emplace_back(Plan{nth, *finder, {{.name = grid.weight}}});
      if (!grid.class_column.empty()) plan.picks.push_back({.name = grid.class_column});
    }
    plans_ = std::move(plans);
  }
  heights_.begin(known.with_heights, known.heights);
  densities_.begin(known.with_densities, known.densities);
  pressures_.known = grounds_.known = 0;
  for (Plan& plan : plans_) {
    const job::SampleFinder& finder = *plan.finder;
    const job::SampleFinder::Particles particles{bunch.position[0], bunch.position[1], bunch.step};
    job::SampleFinder::Marks marks;
    LaneMask near = finder.near(runner_.set(), lanes, particles, marks);
    // Most particles near a station are far above it, which takes less to find out than whether they are over
    // it.
    if (near != 0 && ((near & ~heights_.known) == 0 || std::popcount(near) >= near_lanes_min) &&
        std::isfinite(finder.top())) {
      TW_TRY(read(bunch, near, &field::AirLanes::heights, &field::Air::height, heights_));
      for (int lane = 0; lane < bunch.size; ++lane)
        near &= ~(LaneMask{heights_[lane] >= finder.top()} << lane);
    }
    if (near == 0) continue;
    hits_.clear();
    finder.find(runner_.set(), near, particles, marks, hits_);
    if (!hits_.empty()) TW_TRY(add_hits(plan, bunch));
  }
  return {};
}

// It also drops the hits that are above or below their station, and those over a gap in the ground, which
// end.
Result<> SampleAdder::read_air(const job::Samples& samples, const Bunch& bunch) {
  using field::Air, field::AirLanes;
  const auto lanes_where = [&](auto holds) {
    LaneMask lanes = 0;
    for (const Hit& hit : hits_) lanes |= LaneMask{holds(hit)} << hit.lane;
    return lanes;
  };
  const auto is_station = [&](const Hit& hit) { return !samples.rows[hit.row].is_column(); };
  const auto is_column = [&](const Hit& hit) { return !is_station(hit); };
  // Where z is a height, only a gap in the ground leaves a particle without a height above it.
  const bool is_by_height = job_.field.vertical.heights.has_value();
  const auto needs_height = [&](const Hit& hit) { return is_by_height || is_station(hit); };
  const auto needs_ground = [&](const Hit& hit) {
    return !is_by_height && (is_column(hit) || std::isnan(heights_[hit.lane]));
  };
  TW_TRY(read(bunch, lanes_where(needs_height), &AirLanes::heights, &Air::height, heights_));
  TW_TRY(read(bunch, lanes_where(needs_ground), &AirLanes::grounds, &Air::ground, grounds_));
  std::erase_if(hits_, [&](const Hit& hit) {
    if (needs_ground(hit)) return std::isnan(grounds_[hit.lane]);
    if (std::isnan(heights_[hit.lane]) || is_column(hit)) return std::isnan(heights_[hit.lane]);
    const auto [low, high] = samples.layer_of(samples.rows[hit.row]);
    return std::max(heights_[hit.lane], 0.0) < low || heights_[hit.lane] >= high;
  });
  if (is_by_height) {
    TW_TRY(read(bunch, lanes_where(is_column), &AirLanes::pressures, &Air::pressure, pressures_));
    TW_TRY(read(bunch, lanes_where(is_column), &AirLanes::ground_pressures, &Air::ground_pressure, grounds_));
  }
  return read(bunch, lanes_where(is_station), &AirLanes::densities, &Air::density, densities_);
}

Result<> SampleAdder::add_hits(Plan& plan, const Bunch& bunch) {
  const job::Grid& grid = job_.grids[plan.grid];
  const job::Samples& samples = plan.finder->samples();
  TW_TRY(read_air(samples, bunch));
  LaneMask lanes = 0;
  for (const Hit& hit : hits_) lanes |= LaneMask{1} << hit.lane;
  if (lanes == 0) return {};
  TW_TRY(runner_.pick(bunch, lanes, plan.picks, false));

  const bool is_by_height = job_.field.vertical.heights.has_value();
  const double pascals = is_by_height ? 1 : job_.field.vertical.pascals_per_unit;
  const Lanes<double>& pressures = is_by_height ? pressures_.by_lane : bunch.position[2];
  for (const auto [lane, nth] : hits_) {
    const auto refuse = [&, at = lane](const std::string& what, std::string_view rule) {
      return tl::unexpected(
          runner_.blame(bunch, at, Function::record,
                        fmt::format(R"(gave {} for the sample "{}"; {})", what, grid.name, rule)));
    };
    const double mass = plan.picks[0].values[lane],
                 number = plan.picks.size() > 1 ? plan.picks[1].values[lane] : 0;
    if (!(std::abs(mass) <= 1e-10 * sums::term_max))
      return refuse(fmt::format("{} = {}", grid.weight, std::abs(mass)),
                    "a weight must be a number of at most 1e240");
    if (!(number >= 0 && number < grid.classes && number == std::floor(number)))
      return refuse(fmt::format("{} = {}", grid.class_column, std::isnan(number) ? std::abs(number) : number),
                    fmt::format("a class must be a whole number from 0 to {}", grid.classes - 1));
    const job::Samples::Row& row = samples.rows[nth];
    const auto [low, high] = samples.layer_of(row);
    const double ground = grounds_[lane] * pascals;
    const double per_air = std::isnan(row.is_column() ? ground + pressures[lane] : heights_[lane]) ? NAN
                           : row.is_column() ? samples.kernel_at(nth, pressures[lane] * pascals, ground) *
                                                   field::gravity / ground
                                             : 1 / (densities_[lane] * (high - low));
    if (!(std::abs(per_air) <= 1e10))
      return refuse("a place whose air cannot be weighed",
                    is_by_height ? "look for fill values in the field's temperature and pressures"
                                 : "look for fill values in field.temperature");
    auto& [count, sum] = plan.sums[static_cast<std::uint64_t>(number) * samples.rows.size() + nth];
    ++count;
    sum += sums::Sum::of(mass * per_air);
  }
  return {};
}

}  // namespace tidewright::physics
