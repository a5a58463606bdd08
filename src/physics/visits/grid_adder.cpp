#include "physics/visits/grid_adder.hpp"

#include <fmt/format.h>

#include <limits>

#include "base/vectors.hpp"
#include "field/air.hpp"
#include "job/grid_reach.hpp"

namespace tidewright::physics {
namespace {

using field::beyond;
using AirSum = job::Grid::AirSum;

constexpr double low_top_max = 6000;  // metres; hardly any particle is surely above more

#define TW_VECTOR_LOOPS "physics/visits/grid_adder_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

GridAdder::GridAdder(const job::Job& job, Runner& runner) : job_(job), runner_(runner) {
  picks_.reserve(3 * job.grids.size());  // so that none moves
  for (const job::Grid& grid : job.grids) {
    if (grid.samples) break;  // they come last
    const bool is_airs_height = grid.vertical == "height" && !job.physics.builtin.empty();
    grids_.push_back({grid, sums::Binner(job, grids_.size(), set_), pick_named(grid.weight),
                      is_airs_height ? nullptr : pick_named(grid.vertical), pick_named(grid.class_column),
                      job::is_layered_by_z(job, grid), job::counting_edges(job, grid)});
    const bool by_heights = grids_.back().is_by_heights(), has_air = grid.air_sum != AirSum::none;
    needs_heights_ |= by_heights, needs_densities_ |= has_air;
    needs_densities_aloft_ |= has_air && !by_heights;
    if (by_heights) tops_.fill(std::max(tops_[0], grids_.back().layers.back()));
  }
}

const Lanes<double>* GridAdder::pick_named(std::string_view name) {
  if (std::ranges::count(job_.physics.columns, name, &job::Column::name) == 0) return nullptr;
  needs_position_ |= std::ranges::count(std::array{"x", "y", "z", "lon", "lat"}, name) > 0;
  const auto found = std::ranges::find(picks_, name, &detail::Pick::name);
  return &(found != picks_.end() ? *found : picks_.emplace_back(detail::Pick{.name = name})).values;
}

void GridAdder::begin(std::uint32_t member) {
  for (Plan& plan : grids_) plan.binner.begin(member);
  sums_.clear();
  samples_.begin(member);
}

Result<> GridAdder::add_to_all(const Bunch& bunch, LaneMask lanes, LaneMask left) {
  if (!picks_.empty()) TW_TRY(runner_.pick(bunch, lanes, picks_, needs_position_));
  if (needs_heights_ || needs_densities_) {
    TW_TRY(runner_.read([&](field::Sampler& sampler) {
      const field::Air air(job_.field, sampler);
      field::AirLanes& at_once = runner_.air_lanes();
      const auto finish = [&](LaneMask asked, Lanes<double>& values, auto sample) {
        for (LaneMask rest = asked & beyond(set_, values, std::numeric_limits<double>::max()); rest != 0;
             rest &= rest - 1) {
          const int lane = std::countr_zero(rest);
          values[lane] = (air.*sample)(lane_of(bunch.position, lane), bunch.time[lane]);
        }
      };
      if (needs_heights_ && tops_[0] <= low_top_max)
        aloft_ = at_once.surely_above(lanes, bunch.position, bunch.time, tops_);
      if (const LaneMask asked = with_heights(lanes); asked != 0) {
        at_once.heights(asked, bunch.position, bunch.time, heights_);
        finish(asked, heights_, &field::Air::height);
      }
      if (const LaneMask asked = with_densities(lanes); asked != 0) {
        at_once.densities(asked, bunch.position, bunch.time, densities_);
        finish(asked, densities_, &field::Air::density);
      }
    }));
  }
  if (left != 0) {
    within_walls_ = bunch.position[2];
    TW_TRY(runner_.read([&](field::Sampler& sampler) {
      for (LaneMask rest = left; rest != 0; rest &= rest - 1) {
        const int lane = std::countr_zero(rest);
        const field::Walls walls = sampler.walls(lane_of(bunch.position, lane), bunch.time[lane]);
        // A layer excludes its upper edge.
        within_walls_[lane] =
            std::fmax(std::fmin(within_walls_[lane], std::nextafter(walls.high, walls.low)), walls.low);
      }
    }));
  }
  for (Plan& plan : grids_) TW_TRY(add_to(plan, bunch, lanes, left != 0 ? within_walls_ : bunch.position[2]));
  return {};
}

// A gap in the ground ends a particle, and exports tell of that. One in the temperature alone, or in a
// height of the physics' own making, would hide it from the grid while it goes on.
Result<> GridAdder::check_heightless(const Plan& plan, const Bunch& bunch, LaneMask lanes) {
  alignas(64) Lanes<double> in_a_layer;
  in_a_layer.fill(plan.layers.front());
  const sums::Terms terms{bunch.position[0], bunch.position[1], in_a_layer, bunch.step};
  const field::Vertical& vertical = job_.field.vertical;
  const bool is_own = plan.verticals && job_.physics.builtin.empty();
  for (; lanes != 0 && (is_own || vertical.has_altitudes()); lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    if (!plan.binner.has_cell_for(lane, terms) || (plan.weights && (*plan.weights)[lane] == 0)) continue;
    bool lacks_height = false, lacks_ground = false;
    TW_TRY(runner_.read([&](field::Sampler& sampler) {
      const field::Air air(job_.field, sampler);
      const field::Vec at = lane_of(bunch.position, lane);
      lacks_height = vertical.has_ground() && std::isnan(air.height(at, bunch.time[lane]));
      lacks_ground =
          lacks_height && (!vertical.has_altitudes() || std::isnan(air.ground(at, bunch.time[lane])));
    }));
    if (lacks_height ? !lacks_ground : is_own) {
      return tl::unexpected(
          runner_.blame(bunch, lane, Function::record,
                        fmt::format("gave a place without a height for the grid \"{}\"; {}", plan.grid.name,
                                    lacks_height ? "look for fill values in field.temperature"
                                                 : "its `height` must be finite")));
    }
  }
  return {};
}

Result<> GridAdder::add_to(Plan& plan, const Bunch& bunch, LaneMask lanes, const Lanes<double>& own_z) {
  const job::Grid& grid = plan.grid;
  const auto refuse = [&](LaneMask wrong, const Lanes<double>& values, std::string_view what,
                          std::string_view rule) {
    const int lane = std::countr_zero(wrong);
    const double value = std::isnan(values[lane]) ? std::abs(values[lane]) : values[lane];
    return tl::unexpected(
        runner_.blame(bunch, lane, Function::record,
                      fmt::format("gave {} = {} for the grid \"{}\"; {}", what, value, grid.name, rule)));
  };
  const Lanes<double>& z = plan.is_by_z || grid.vertical.empty() ? own_z
                           : plan.verticals                      ? *plan.verticals
                                                                 : heights_;
  const LaneMask aloft = plan.is_by_heights() ? aloft_ : 0;
  if (!grid.vertical.empty()) {
    const LaneMask unknown = lanes & ~aloft & beyond(set_, z, std::numeric_limits<double>::max());
    if (unknown != 0 && grid.vertical != "height")
      return refuse(unknown, z, grid.vertical, "it must be finite");
    if (unknown != 0) TW_TRY(check_heightless(plan, bunch, unknown));
    lanes &= ~unknown;
  }
  if (const LaneMask wrong = plan.weights ? lanes & beyond(set_, *plan.weights, sums::term_max) : 0)
    return refuse(wrong, *plan.weights, grid.weight,
                  "a weight must be a number of at most 1e250, or its sum could overflow");
  if (const LaneMask wrong =
          plan.classes ? lanes & TW_IN_VECTORS(set_, without_class(*plan.classes, grid.classes)) : 0)
    return refuse(wrong, *plan.classes, grid.class_column,
                  fmt::format("a class must be a whole number from 0 to {}", grid.classes - 1));
  if (lanes &= ~aloft; lanes == 0) return {};

  const bool has_air = grid.air_sum != AirSum::none;
  const sums::Terms terms{bunch.position[0],
                          bunch.position[1],
                          z,
                          bunch.step,
                          plan.classes,
                          plan.weights,
                          has_air ? &air_weights_ : nullptr};
  for (LaneMask wrong = has_air
                            ? lanes & TW_IN_VECTORS(set_, weigh_air(grid.air_sum, plan.layers, z,
                                                                    plan.weights, densities_, air_weights_))
                            : 0;
       wrong != 0; wrong &= wrong - 1) {
    const int lane = std::countr_zero(wrong);
    if (plan.binner.has_cell_for(lane, terms) && !(plan.weights && (*plan.weights)[lane] == 0))
      return refuse(wrong, densities_, "a place with the air's density",
                    job_.field.vertical.pressures
                        ? "look for fill values in the field's temperature and pressures"
                        : "look for fill values in field.temperature");
    air_weights_[lane] = 0;
  }
  plan.binner.add(lanes, terms, sums_);
  return {};
}

}  // namespace tidewright::physics
