// Sampling on a mesh. It gives the wind east and north, so that steps, and all that a physics sees, are as on
// any other grid.
#include <cmath>

#include "field/locator.hpp"
#include "field/sampler.hpp"

namespace tidewright::field {
namespace {

double lerp(double a, double b, double weight) { return a + weight * (b - a); }

// A cell's sides at a place, in metres east and north, or as a flat grid has them.
struct Sides {
  Sides(const Location& place, double latitude, double radius) : x(place.along_x), y(place.along_y) {
    if (radius == 0) return;
    const double north = radius * maths::degree,
                 east = place.is_tangent ? north : north * cosine_of(latitude);
    x = {x[0] * east, x[1] * north};
    y = {y[0] * east, y[1] * north};
  }
  Vec combined(double of_x, double of_y, double up) const {
    return {of_x * x[0] + of_y * y[0], of_x * x[1] + of_y * y[1], up};
  }

  Pair x, y;
};

Vec in_grid_units(const Vec& wind, const Focus& focus) {
  return {wind[0] * focus.to_grid_units[0], wind[1] * focus.to_grid_units[1],
          wind[2] * focus.to_grid_units[2]};
}

Vec turned_from_grid(const Vec& wind, const Sides& sides) {
  const auto length = [](const Pair& side) { return std::sqrt(side[0] * side[0] + side[1] * side[1]); };
  return sides.combined(wind[0] / length(sides.x), wind[1] / length(sides.y), wind[2]);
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

}  // namespace

// Delandmeter and van Sebille (2019): each flux is linear between the cell's two faces, and nothing is
// interpolated across the flow. So what enters a cell leaves it, and nothing crosses a closed face.
Vec Sampler::wind_through_faces(const Corners& corners, const Location& place, double latitude) const {
  const bool in_layer = focus_.components == 3;
  const auto own = locator_->face_widths(place.i, place.j);
  const double west = own[0] * value_at(corners, 0, in_layer),
               south = own[1] * value_at(corners, 1, in_layer);
  const double east =
      locator_->face_widths(place.i + 1, place.j)[0] * value_at(corners, corners.strides[0], in_layer);
  const double north =
      locator_->face_widths(place.i, place.j + 1)[1] * value_at(corners, corners.strides[1] + 1, in_layer);
  const Sides sides(place, latitude, field_.radius);
  const double per_area = 1 / (sides.x[0] * sides.y[1] - sides.x[1] * sides.y[0]);
  return sides.combined(lerp(west, east, place.parts[0]) * per_area * focus_.to_grid_units[0],
                        lerp(south, north, place.parts[1]) * per_area * focus_.to_grid_units[1],
                        in_layer ? value_at(corners, 2, false) * focus_.to_grid_units[2] : 0);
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
  const Mesh::Winds winds = field_.mesh->winds;
  if (variable != the_wind)
    return winds == Mesh::Winds::through_faces ? Vec{value_at(corners, 0, focus_.components == 3)}
                                               : blend(variable, corners);
  Vec wind;
  if (winds == Mesh::Winds::through_faces) {
    wind = wind_through_faces(corners, place, position[1]);
  } else if (winds == Mesh::Winds::along_the_grid) {
    wind = turned_from_grid(in_grid_units(blend(the_wind, corners), focus_),
                            {place, position[1], field_.radius});
  } else {
    wind = place.is_tangent ? blend_near_pole(corners, place, position)
                            : in_grid_units(blend(the_wind, corners), focus_);
  }
  return folded ? Vec{-wind[0], -wind[1], wind[2]} : wind;
}

}  // namespace tidewright::field
