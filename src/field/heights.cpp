// Sampling where variables give the height of each point.
//
// The heights are interpolated to the position, and its level is found in that one column, as on hybrid
// levels. Each variable is then interpolated on its own points, so nothing is smoothed by destaggering.
// This is the definition, which heights_loops.hpp repeats in vectors. What those leave is tried here, within
// the brick in focus, and then by the Sampler. The two differ in `corners_of(variable, places)`.
#include "field/heights.hpp"

#include <cmath>

#include "base/vectors.hpp"
#include "field/grids/curvilinear.hpp"
#include "field/sampler.hpp"

namespace tidewright::field {
namespace {

using Places = std::array<Place, 3>;

float mixed(float a, float b, float part) { return a + part * (b - a); }

float on_level(const Corners& c, std::ptrdiff_t at) {
  const auto now = [&](std::ptrdiff_t n) {
    return mixed(c.earlier[at + n], c.later[at + n], c.later_weight);
  };
  const auto [dx, dy, dz] = c.strides;
  return mixed(mixed(now(0), now(dy), c.parts[1]), mixed(now(dx), now(dx + dy), c.parts[1]), c.parts[0]);
}

[[gnu::noinline]] float beside_a_gap(const Corners& corners, std::ptrdiff_t at) {
  return on_level(without_weightless(corners), at);
}

float component_of(const Corners& corners, int component) {
  const auto of = [&](const Corners& c) {
    return mixed(on_level(c, component), on_level(c, component + c.strides[2]), c.parts[2]);
  };
  const float value = of(corners);
  return std::isnan(value) ? of(without_weightless(corners)) : value;
}

// It points into bricks, so it is for use before any other read.
class Column {
 public:
  // Among the heights themselves, and among the middles of the layers. Beyond the ends it is at an end.
  struct Found {
    Place level, middle;
  };

  Column(const Focus& focus, const Across& across, const auto& corners_of)
      : guide_(focus.rulers[2]), heights_(*focus.field->vertical.heights), last_(focus.last_height) {
    for (const std::uint32_t variable : heights_.terms) {
      terms_[count_] = corners_of(variable, Places{across[0], across[1], {}});
      factors_[count_++] = focus.field->variables[variable].to_grid_units;
    }
  }

  // Pressure levels may have no height under the ground.
  Walls ends() const {
    std::int32_t first = 0;
    double lowest = level(0);
    while (std::isnan(lowest) && heights_.cross_the_ground && first < last_) lowest = level(++first);
    return {lowest, level(last_)};
  }

  // Nothing beside a fill value, or where levels cross. It walks from where the axis would have z, once that
  // is moved to fit this column, so the answer depends on no earlier read.
  std::optional<Found> locate(double z) const {
    const auto guess = [&](double height) { return std::min(guide_.locate(height).cell, last_ - 1); };
    std::int32_t cell = guess(z);
    double low = level(cell);
    if (const std::int32_t better = guess(z - low + guide_.points[cell]); better != cell)
      low = level(cell = better);
    double high = level(cell + 1);
    while (cell + 1 < last_ && (std::isnan(low) || high <= z)) low = std::exchange(high, level(++cell + 1));
    const auto next_below = [&] { return cell > 0 ? level(cell - 1) : NAN; };
    for (; z < low; --cell) {
      const double below = next_below();
      if (std::isnan(below)) break;
      high = std::exchange(low, below);
    }
    const std::optional<Place> found = within(cell, low, high, z);
    if (!found || (z < low && low != ends().low)) return std::nullopt;
    if (!heights_.are_of_faces) return Found{*found, *found};

    const double own = (low + high) / 2;
    std::optional<Place> middle = Place{cell, 0};
    if (z > own && cell + 1 < last_) middle = within(cell, own, (high + level(cell + 2)) / 2, z);
    if (z < own && cell > 0) middle = within(cell - 1, (next_below() + low) / 2, own, z);
    return middle ? std::optional(Found{*found, *middle}) : std::nullopt;
  }

 private:
  double level(std::int32_t k) const {
    double sum = 0;
    for (int n = 0; n < count_; ++n) {
      const std::ptrdiff_t at = std::ptrdiff_t{k} * terms_[n].strides[2];
      const float value = on_level(terms_[n], at);
      sum += factors_[n] * (std::isnan(value) ? beside_a_gap(terms_[n], at) : value);
    }
    return sum;
  }

  static std::optional<Place> within(std::int32_t cell, double low, double high, double z) {
    if (!(high > low) || std::isinf(high - low)) return std::nullopt;
    return Place{cell, std::clamp(static_cast<float>(z - low) / static_cast<float>(high - low), 0.0f, 1.0f)};
  }

  const Ruler& guide_;
  const Heights& heights_;
  const std::int32_t last_;
  std::array<Corners, Heights::terms_max> terms_;
  std::array<double, Heights::terms_max> factors_{};
  int count_ = 0;
};

// For each snapshot, and each corner of a cell with x fastest.
using ByCorner = std::array<std::array<std::int32_t, 4>, 2>;

float at_corner(const Corners& c, int snapshot, int corner, std::int32_t level, int component = 0) {
  const auto [dx, dy, dz] = c.strides;
  return (snapshot == 0 ? c.earlier
                        : c.later)[std::ptrdiff_t{corner & 1} * dx + std::ptrdiff_t{corner >> 1} * dy +
                                   std::ptrdiff_t{level} * dz + component];
}

// The lowest level that is surely above the ground. Files are masked by pressures, which heights match only
// roughly.
ByCorner first_in_the_air(const Focus& focus, const Across& across, std::uint32_t terrain,
                          const auto& corners_of) {
  constexpr double slack_metres = 30;
  const Description& field = *focus.field;
  const Places column = {across[0], across[1], {}};
  ByCorner levels{};
  for (int snapshot = 0; snapshot < 2; ++snapshot) {
    for (int corner = 0; corner < 4; ++corner) {
      const auto metres = [&](std::uint32_t variable, std::int32_t level) {
        return at_corner(corners_of(variable, column), snapshot, corner, level) *
               field.variables[variable].to_grid_units;
      };
      const double ground = metres(terrain, 0);
      for (std::int32_t& level = levels[snapshot][corner]; level < focus.last_height && !std::isnan(ground);
           ++level) {
        double height = 0;
        for (const std::uint32_t term : field.vertical.heights->terms) height += metres(term, level);
        if (height > ground + slack_metres) break;
      }
    }
  }
  return levels;
}

// As component_of(), but a corner that is missing under the ground takes the lowest value above it.
[[gnu::noinline]] float above_ground(const Focus& focus, std::size_t variable, int component,
                                     const Across& across, Places places, const auto& corners_of) {
  const Heights& heights = *focus.field->vertical.heights;
  if (!heights.cross_the_ground || !heights.terrain || heights.are_of_faces) return NAN;
  ByCorner in_air = first_in_the_air(focus, across, *heights.terrain, corners_of);
  if (focus.field->variables[variable + component].on_faces_across.value_or(2) != 2)  // between those columns
    for (auto& levels : in_air) levels.fill(std::ranges::max(levels));
  const std::int32_t cell = std::exchange(places[2].cell, 0);
  Corners corners = corners_of(variable, places);
  std::array<std::array<float, 8>, 2> values{};
  for (int snapshot = 0; snapshot < 2; ++snapshot) {
    for (int corner = 0; corner < 8; ++corner) {
      float& value = values[snapshot][corner];
      std::int32_t level = cell + corner / 4;
      do value = at_corner(corners, snapshot, corner % 4, level, component);
      while (std::isnan(value) && level++ < in_air[snapshot][corner % 4]);
    }
  }
  corners.earlier = values[0].data();
  corners.later = values[1].data();
  corners.strides = {1, 2, 4};
  return component_of(corners, 0);
}

Vec sample(const Focus& focus, std::size_t variable, const Across& across, double z, const auto& corners_of) {
  const std::optional<Column::Found> found = Column(focus, across, corners_of).locate(z);
  if (!found) return {NAN, NAN, NAN};
  Vec values{};
  for (int c = 0; c < (variable == Sampler::the_wind ? focus.components : 1); ++c) {
    const std::optional<std::uint8_t> faces = focus.field->variables[variable + c].on_faces_across;
    const auto along = [&](int a) {
      const auto [cell, part] = across[a];
      return faces != a ? across[a] : part > 0.5f ? Place{cell + 1, part - 0.5f} : Place{cell, part + 0.5f};
    };
    const auto at = [&](Place up) {
      const Places places = {along(0), along(1), up};
      const float value = component_of(corners_of(variable, places), c);
      return std::isnan(value) ? above_ground(focus, variable, c, across, places, corners_of) : value;
    };
    // With no heights of the faces, a layer's middle has the mean of its two.
    values[c] = faces == 2 && !focus.field->vertical.heights->are_of_faces
                    ? mixed(at({found->level.cell, 0.5}), at({found->level.cell + 1, 0.5}), found->level.part)
                    : at(faces == 2 ? found->level : found->middle);
  }
  return values;
}

Walls walls_of(const Focus& focus, const Across& across, const auto& corners_of) {
  Walls walls = Column(focus, across, corners_of).ends();
  if (const std::optional<std::uint32_t> terrain = focus.field->vertical.heights->terrain)
    walls.low = component_of(corners_of(*terrain, Places{across[0], across[1], {}}), 0) *
                focus.field->variables[*terrain].to_grid_units;
  return walls.low < walls.high && std::isfinite(walls.high - walls.low) ? walls : Walls{NAN, NAN};
}

// Calls does(lane, across, corners_of) for those of the lanes that the brick in focus serves. Returns the
// others, and those for which that is false.
LaneMask in_focus(const Focus& focus, LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                  const auto& does) {
  const int reach = focus.field->has_faces_across(0) ? 1 : 0;
  LaneMask undone = lanes;
  for (; lanes != 0; lanes &= lanes - 1) {
    const int n = std::countr_zero(lanes);
    const auto later = static_cast<float>((times[n] - focus.earlier_time) * focus.per_duration);
    bool is_served = later >= -time_weight_slack && later <= 1 + time_weight_slack &&
                     are_finite(at[0][n], at[1][n], at[2][n]) &&
                     (focus.degrees_per_metre == 0 ||
                      (at[1][n] >= focus.grid_latitudes[0] && at[1][n] <= focus.grid_latitudes[1]));
    const Across across = {focus.rulers[0].locate(at[0][n]), focus.rulers[1].locate(at[1][n])};
    std::array<std::int32_t, 2> origin{};
    for (int a = 0; a < 2; ++a) {
      std::int32_t local = across[a].cell - focus.first[a];
      if (focus.rulers[a].periodic)
        local += focus.rulers[a].cells * ((local < 0) - (local >= focus.cells[a]));
      is_served &= local >= 0 && local + (across[a].part > 0.5f ? reach : 0) < focus.cells[a];
      origin[a] = across[a].cell - local;
    }
    const auto corners_of = [&](std::size_t variable, const Places& places) {
      const auto [start, on_surface] = focus.slots[variable];
      Corners corners;
      corners.strides = variable == Sampler::the_wind ? focus.strides : focus.scalar_strides;
      if (on_surface) corners.strides[2] = 0;
      std::size_t offset = start;
      for (int a = 0; a < 3; ++a) {
        offset += static_cast<std::size_t>(places[a].cell - (a < 2 ? origin[a] : 0)) * corners.strides[a];
        corners.parts[a] = places[a].part;
      }
      corners.earlier = focus.earlier + offset;
      corners.later = focus.later + offset;
      corners.later_weight = later;
      return corners;
    };
    if (is_served && does(n, across, corners_of)) undone ^= LaneMask{1} << n;
  }
  return undone;
}

#define TW_VECTOR_LOOPS "field/heights_loops.hpp"
#include "base/vectors/for_each_set.hpp"

[[gnu::flatten]] LaneMask wind_of_lanes(Focus& focus, int count, const Vecs& at, const Lanes<double>& times,
                                        Vecs& winds) {
  const LaneMask rest = first_lanes(count) & ~focus.heights->wind(count, at, times, winds);
  return in_focus(focus, rest, at, times, [&](int n, const Across& across, const auto& corners_of) {
    const Vec wind = sample(focus, Sampler::the_wind, across, at[2][n], corners_of);
    for (int a = 0; a < 3; ++a) winds[a][n] = wind[a] * focus.to_grid_units[a];
    return are_finite(wind[0], wind[1], wind[2]);
  });
}

LaneMask advect_lanes(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                      const Lanes<double>& times, double dt) {
  return advect_along(focus.heights->set, wind_of_lanes, focus, scheme, count, positions, times, dt);
}

void scalar_of_lanes(Focus& focus, std::size_t variable, int count, const Vecs& at,
                     const Lanes<double>& times, Lanes<double>& values) {
  if (std::cmp_less(variable, focus.components)) return values.fill(NAN);
  if (focus.slots[variable].on_surface)
    return kernels_for(focus.heights->set).scalar(focus, variable, count, at, times, values);
  for (LaneMask rest = first_lanes(count) & ~focus.heights->scalar(variable, count, at, times, values);
       rest != 0; rest &= rest - 1)
    values[std::countr_zero(rest)] = NAN;
}

// The ground is the lower wall.
LaneMask beyond_walls(Focus& focus, const Levels&, int count, const Vecs& at, const Lanes<double>& times,
                      Lanes<double>& grounds) {
  return first_lanes(count) & ~focus.heights->walls(count, at, times, grounds);
}

Kernels make_kernels(InstructionSet set) {
  Kernels kernels = kernels_for(InstructionSet::plain);
  kernels.wind = wind_of_lanes;
  kernels.advect = advect_lanes;
  kernels.scalar = scalar_of_lanes;
  kernels.ground = beyond_walls;
  kernels.outside = kernels_for(set).outside;
  return kernels;
}

}  // namespace

const Kernels& kernels_by_heights(InstructionSet set) {
  static const Kernels avx2 = make_kernels(InstructionSet::avx2),
                       avx512 = make_kernels(InstructionSet::avx512);
  return set == InstructionSet::avx512 ? avx512 : set == InstructionSet::avx2 ? avx2 : kernels_for(set);
}

void prepare_heights(Focus& focus, InstructionSet set) {
  if (!focus.heights) focus.heights = TW_IN_VECTORS(set, make_kept_heights(focus));
  focus.heights->set = set;
  focus.heights->begin(focus);
}

Vec Sampler::sample_by_heights(std::size_t variable, const Across& across, double z, double time) {
  return sample(focus_, variable, across, z,
                [&](std::size_t which, const Places& places) { return corners_at(which, places, time); });
}

Walls Sampler::walls_by_heights(const Vec& position, double time) {
  return walls_of(focus_, grid_.places_at(focus_.rulers, position),
                  [&](std::size_t which, const Places& places) { return corners_at(which, places, time); });
}

}  // namespace tidewright::field
