// Sampling on a mesh. It gives the wind east and north, so that steps, and all that a physics sees, are as on
// any other grid.
#include <cmath>

#include "field/sampler.hpp"

namespace tidewright::field {
namespace {

double lerp(double a, double b, double weight) { return a + weight * (b - a); }

// From fluxes, or from winds along the grid, to east and north. `x` and `y` are the cell's sides, and
// `metres` what their units are east and north.
template <Mesh::Winds winds>
[[gnu::always_inline]] inline Pair turned(const Pair& own, Pair x, Pair y, const Pair& metres) {
  x = {x[0] * metres[0], x[1] * metres[1]};
  y = {y[0] * metres[0], y[1] * metres[1]};
  const auto length = [](const Pair& side) { return std::sqrt(side[0] * side[0] + side[1] * side[1]); };
  const double per_area = 1 / cross(x, y);
  const Pair rates = winds == Mesh::Winds::through_faces ? Pair{own[0] * per_area, own[1] * per_area}
                                                         : Pair{own[0] / length(x), own[1] / length(y)};
  return {rates[0] * x[0] + rates[1] * y[0], rates[0] * x[1] + rates[1] * y[1]};
}

[[gnu::always_inline]] inline Pair metres_at(double latitude, double radius) {
  const double north = radius * maths::degree, east = north * cosine_of(latitude);
  return {radius > 0 ? east : 1, radius > 0 ? north : 1};
}

using Sides = std::array<Lanes<double>, 4>;

[[gnu::target_clones("avx2", "default")]] void turn_lanes(Mesh::Winds kind, int count, Vecs& __restrict winds,
                                                          const Sides& __restrict sides,
                                                          const Lanes<double>& __restrict latitudes,
                                                          double radius) {
  using enum Mesh::Winds;
  for (int n = 0; n < count; ++n) {
    const Pair own = {winds[0][n], winds[1][n]}, x = {sides[0][n], sides[1][n]},
               y = {sides[2][n], sides[3][n]};
    const Pair metres = metres_at(latitudes[n], radius);
    const Pair wind = kind == through_faces ? turned<through_faces>(own, x, y, metres)
                                            : turned<along_the_grid>(own, x, y, metres);
    winds[0][n] = wind[0];
    winds[1][n] = wind[1];
  }
}

Vec in_grid_units(const Vec& wind, const Focus& focus) {
  return {wind[0] * focus.to_grid_units[0], wind[1] * focus.to_grid_units[1],
          wind[2] * focus.to_grid_units[2]};
}

// One value of the cell, at the sample's time. Between levels it is linear, and in a layer constant.
double value_at(const Corners& corners, std::int32_t offset, bool in_layer) {
  const auto now = [&](std::int32_t at) {
    return lerp(corners.earlier[at], corners.later[at], corners.later_weight);
  };
  if (in_layer || corners.strides[2] == 0) return now(offset);
  const double lower = now(offset), upper = now(offset + corners.strides[2]);
  return std::isnan(lower + upper) ? std::fmax(lower, upper) : lerp(lower, upper, corners.parts[2]);
}

[[gnu::target_clones("avx2", "default")]] void to_degrees_in_lanes(int count, Vecs& __restrict winds,
                                                                   const Lanes<double>& __restrict latitudes,
                                                                   double degrees_per_metre) {
  for (int n = 0; n < count; ++n) to_degrees(winds[0][n], winds[1][n], latitudes[n], degrees_per_metre);
}

}  // namespace

// Delandmeter and van Sebille (2019): each flux is linear between the cell's two faces, and nothing is
// interpolated across the flow. So what enters a cell leaves it, and nothing crosses a closed face.
Vec Sampler::fluxes_at(const Corners& corners, const Location& place) const {
  const bool in_layer = focus_.components == 3;
  const auto own = locator_->face_widths(place.i, place.j);
  const double west = own[0] * value_at(corners, 0, in_layer),
               south = own[1] * value_at(corners, 1, in_layer);
  const double east =
      locator_->face_widths(place.i + 1, place.j)[0] * value_at(corners, corners.strides[0], in_layer);
  const double north =
      locator_->face_widths(place.i, place.j + 1)[1] * value_at(corners, corners.strides[1] + 1, in_layer);
  return in_grid_units({lerp(west, east, place.parts[0]), lerp(south, north, place.parts[1]),
                        in_layer ? value_at(corners, 2, false) : 0},
                       focus_);
}

// East at one corner is not east at the next, so each is turned to the position's own before they are mixed.
Vec Sampler::blend_near_pole(Corners corners, const Location& place, const Vec& position) const {
  Vec sum{};
  for (int corner = 0; corner < 4; ++corner) {
    const int i = corner % 2, j = corner / 2;
    const double weight =
        (i ? place.parts[0] : 1 - place.parts[0]) * (j ? place.parts[1] : 1 - place.parts[1]);
    if (weight == 0) continue;
    corners.parts = {static_cast<float>(i), static_cast<float>(j), corners.parts[2]};
    const Vec own = in_grid_units(blend(the_wind, corners), focus_);
    const double angle = (locator_->point(place.i + i, place.j + j)[0] - position[0]) *
                         std::copysign(maths::degree, position[1]);
    const double cosine = maths::cos(angle), sine = maths::sin(angle);
    sum[0] += weight * (cosine * own[0] - sine * own[1]);
    sum[1] += weight * (sine * own[0] + cosine * own[1]);
    sum[2] += weight * own[2];
  }
  return sum;
}

Vec Sampler::own_wind_at(const Corners& corners, const Location& place) const {
  return field_.mesh->winds == Mesh::Winds::through_faces ? fluxes_at(corners, place)
                                                          : in_grid_units(blend(the_wind, corners), focus_);
}

Vec Sampler::wind_at(const Corners& corners, const Location& place, const Vec& position) const {
  using enum Mesh::Winds;
  if (field_.mesh->winds == east_and_north)
    return place.is_tangent ? blend_near_pole(corners, place, position) : own_wind_at(corners, place);
  const auto [u, v, w] = own_wind_at(corners, place);
  const Pair metres = metres_at(place.is_tangent ? 0 : position[1], field_.radius);
  const auto [east, north] = field_.mesh->winds == through_faces
                                 ? turned<through_faces>({u, v}, place.along_x, place.along_y, metres)
                                 : turned<along_the_grid>({u, v}, place.along_x, place.along_y, metres);
  return {east, north, w};
}

Vec Sampler::sample_mesh(std::size_t variable, Vec position, double time) {
  const bool folded = field_.radius > 0 && std::abs(position[1]) > 90 && fold_over_pole(position);
  const Location place = locator_->locate(position[0], position[1]);
  const Place level = field_.variables[variable].on_surface ? Place{} : bricks_.ruler(2).locate(position[2]);
  const Corners corners = aim(variable,
                              {{{place.i, static_cast<float>(place.parts[0])},
                                {place.j, static_cast<float>(place.parts[1])},
                                level}},
                              time)
                              .corners;
  if (variable != the_wind)
    return field_.mesh->winds == Mesh::Winds::through_faces
               ? Vec{value_at(corners, 0, focus_.components == 3)}
               : blend(variable, corners);
  const Vec wind = wind_at(corners, place, position);
  return folded ? Vec{-wind[0], -wind[1], wind[2]} : wind;
}

// One sample is a long chain of divisions, each waiting for the last. What follows takes a batch through each
// link together. It has the bits of the above, and leaves undone what the kernels would.

// As Ruler::locate(). Most often a lane is still between the same two levels.
inline Place Sampler::level_of(int lane, double z) {
  const Ruler& levels = bricks_.ruler(2);
  if (levels.cells == 0) return {};
  if (levels.even) return levels.locate(z);
  z = between(z, levels.low, levels.high);
  RecentCells& recent = focus_.recent[2];
  if (!(z >= recent.low[lane] && z < recent.high[lane])) recent.find(levels, lane, z);
  return {recent.cell[lane], static_cast<float>((z - recent.low[lane]) * recent.per_width[lane])};
}

void Sampler::locate_lanes(LaneMask lanes, const Vecs& at) {
  LaneMask moved = 0;
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    for (int a = 0; a < 2; ++a) {
      const auto bits = [](double x) { return std::bit_cast<std::uint64_t>(x); };
      moved |= static_cast<LaneMask>(bits(at[a][lane]) != bits(located_at_[a][lane])) << lane;
      located_at_[a][lane] = at[a][lane];
    }
  }
  locator_->locate(moved, at, located_);
}

[[gnu::flatten]] LaneMask Sampler::wind_on_mesh(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                                                Vecs& winds) {
  locate_lanes(lanes, at);
  const Ruler& columns = bricks_.ruler(0);
  const int count = std::bit_width(lanes);
  alignas(64) Sides sides;
  for (int lane = 0; lane < count; ++lane) {
    const Vec position = {at[0][lane], at[1][lane], at[2][lane]};
    const Location& place = located_[lane];
    const Place level = level_of(lane, position[2]);
    Index local = {place.i - box_.first[0], place.j - box_.first[1], level.cell - box_.first[2]};
    if (columns.periodic)
      local[0] += local[0] < 0 ? columns.cells : local[0] >= focus_.cells[0] ? -columns.cells : 0;
    const auto later_weight = static_cast<float>((times[lane] - focus_.earlier_time) * focus_.per_duration);
    bool is_at_hand = later_weight >= -time_weight_slack && later_weight <= 1 + time_weight_slack &&
                      std::isfinite(position[0] + position[1] + position[2]) &&
                      (field_.radius == 0 || is_plain(position[1]));
    std::ptrdiff_t offset = 0;
    for (int a = 0; a < 3; ++a) {
      is_at_hand &= local[a] >= 0 && local[a] < std::max(focus_.cells[a], 1);
      offset += std::ptrdiff_t{local[a]} * focus_.strides[a];
    }
    Vec wind = {NAN, NAN, NAN};
    if (is_at_hand && lanes >> lane & 1)
      wind =
          own_wind_at({focus_.earlier + offset,
                       focus_.later + offset,
                       focus_.strides,
                       {static_cast<float>(place.parts[0]), static_cast<float>(place.parts[1]), level.part},
                       later_weight},
                      place);
    for (int a = 0; a < 3; ++a) winds[a][lane] = wind[a];
    for (int a = 0; a < 2; ++a) {
      sides[a][lane] = place.along_x[a];
      sides[2 + a][lane] = place.along_y[a];
    }
  }
  if (field_.mesh->winds != Mesh::Winds::east_and_north)
    turn_lanes(field_.mesh->winds, count, winds, sides, at[1], field_.radius);
  LaneMask undone = 0;
  for (int n = 0; n < count; ++n)
    undone |= static_cast<LaneMask>(!std::isfinite(winds[0][n] + winds[1][n] + winds[2][n])) << n;
  return undone & lanes;
}

LaneMask Sampler::advect_on_mesh(const Scheme& scheme, int count, Vecs& positions, const Lanes<double>& times,
                                 double dt) {
  alignas(64) Vecs probes = positions, slopes{}, sums;
  alignas(64) Lanes<double> when;
  LaneMask lanes = first_lanes(count);
  for (int stage = 0; stage < scheme.stages; ++stage) {
    for (int n = 0; n < count; ++n) when[n] = times[n] + dt * scheme.when[stage];
    lanes &= ~wind_on_mesh(lanes, probes, when, slopes);
    if (field_.radius > 0) to_degrees_in_lanes(count, slopes, probes[1], focus_.degrees_per_metre);
    const bool last = stage + 1 == scheme.stages;
    const double reach = last ? dt / scheme.divisor : dt * scheme.when[stage + 1],
                 weight = scheme.weight[stage];
    for (int a = 0; a < 3; ++a)
      for (int n = 0; n < count; ++n) {
        sums[a][n] = stage == 0 ? weight * slopes[a][n] : sums[a][n] + weight * slopes[a][n];
        probes[a][n] = positions[a][n] + reach * (last ? sums[a][n] : slopes[a][n]);
      }
  }
  for (int n = 0; n < count; ++n) {
    if (!std::isfinite(probes[0][n] + probes[1][n] + probes[2][n])) lanes &= ~(LaneMask{1} << n);
    for (int a = 0; a < 3 && lanes >> n & 1; ++a) positions[a][n] = probes[a][n];
  }
  return first_lanes(count) & ~lanes;
}

LaneMask Sampler::outside_on_mesh(int count, const Vecs& at) {
  locate_lanes(first_lanes(count), at);
  const Ruler& levels = bricks_.ruler(2);
  LaneMask outside = 0;
  for (int n = 0; n < count; ++n) {
    const double x = at[0][n], y = at[1][n], z = at[2][n];
    const bool is_settled = std::isfinite(x + y + z) &&
                            (field_.radius == 0 || (x >= -180 && x < 180 && std::abs(y) <= 90)) &&
                            (levels.cells == 0 || (z >= levels.low && z <= levels.high));
    const Location& place = located_[n];
    const bool is_here =
        is_settled && place.is_inside && bricks_.owning({place.i, place.j, level_of(n, z).cell}) == brick_;
    outside |= static_cast<LaneMask>(!is_here) << n;
  }
  return outside;
}

}  // namespace tidewright::field
