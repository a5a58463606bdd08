#include "field/grids/locator.hpp"

#include <algorithm>

#include "field/maths.hpp"

namespace tidewright::field {
namespace {

constexpr double part_slack = 1e-9;  // so that the mesh's far edges, and a fold, belong to it
constexpr std::int32_t moves_max = 8;
constexpr std::int32_t any_stride = 128,
                       short_stride = 4;  // in cells. From further off, the bins are quicker

// Towards the side that the position is beyond, by about as many cells as it is.
std::int32_t cells_to(double near, double far) {
  if (!(near < 0 || far <= 0)) return 0;
  const std::int32_t cells = static_cast<std::int32_t>(between(near / (near + far), -64, 64) + 64) - 64;
  return near < 0 ? std::min(cells, -1) : std::max(cells, 1);
}

}  // namespace

Vec Locator::in_space(const Pair& point) const {
  if (head_.radius == 0) return {point[0], point[1], 0};
  const double longitude = point[0] * maths::degree, latitude = point[1] * maths::degree;
  const double ring = maths::cos(latitude);
  return {ring * maths::cos(longitude), ring * maths::sin(longitude), maths::sin(latitude)};
}

Vec Locator::in_space(std::int32_t i, std::int32_t j) const {
  return polar_row_[j] < 0 ? in_space(point(i, j)) : in_space_[index_of(i, polar_row_[j])];
}

// The cell's corners, with the position at the origin.
Quad Locator::seen_from(const Pair& position, std::int32_t i, std::int32_t j) const {
  return is_polar(position[1]) ? seen_from_near_pole(position, i, j)
                               : corners(i, j, position[0]).seen_from(position);
}

[[gnu::noinline]] Quad Locator::seen_from_near_pole(const Pair& position, std::int32_t i,
                                                    std::int32_t j) const {
  const double longitude = position[0] * maths::degree, latitude = position[1] * maths::degree;
  const double sin_x = maths::sin(longitude), cos_x = maths::cos(longitude), sin_y = maths::sin(latitude);
  const Vec east = {-sin_x, cos_x, 0}, north = {-sin_y * cos_x, -sin_y * sin_x, maths::cos(latitude)};
  const auto shadow = [&](const Vec& point) {
    if (point[2] * sin_y < 0) return Pair{NAN, NAN};  // the far side would cast the same one
    return Pair{dot(point, east) / maths::degree, dot(point, north) / maths::degree};
  };
  return {shadow(in_space(i, j)), shadow(in_space(i + 1, j)), shadow(in_space(i, j + 1)),
          shadow(in_space(i + 1, j + 1))};
}

// Through usable cells, towards the position. Says whether it got there.
[[gnu::flatten]] bool Locator::walk(const Pair& position, std::int32_t& i, std::int32_t& j,
                                    std::int32_t stride_max) const {
  for (int move = 0; move < moves_max; ++move) {
    const Quad::Clearances room = seen_from(position, i, j).clearances(head_.handedness);
    if (room.are_inside()) return is_usable(i, j);
    const std::int32_t east = cells_to(room.west, room.east), north = cells_to(room.south, room.north);
    if (std::abs(east) + std::abs(north) > stride_max) break;
    const std::int32_t next_i = std::clamp(wrapped(i + east), 0, head_.cells[0] - 1),
                       next_j = std::clamp(j + north, 0, head_.cells[1] - 1);
    if ((next_i == i && next_j == j) || !is_usable(next_i, next_j)) break;
    i = next_i;
    j = next_j;
  }
  return false;
}

std::size_t Locator::bin_of(const Pair& position) const {
  const double middle = (head_.low[0] + head_.high[0]) / 2;
  const double x = head_.radius > 0 ? middle + within_half_a_turn(position[0] - middle) : position[0];
  const auto bin = [&](int a, double along) {
    return static_cast<std::int32_t>(
        between((along - head_.low[a]) * head_.bins_per_unit[a], 0, head_.bins[a] - 1));
  };
  return std::size_t{1} * bin(1, position[1]) * head_.bins[0] + bin(0, x);
}

// If the position is in no cell, (i, j) is where the walk ended.
bool Locator::find(const Pair& position, std::int32_t& i, std::int32_t& j) const {
  const auto start = starts_[bin_of(position)];
  i = start[0];
  j = start[1];
  if (walk(position, i, j, any_stride)) return true;
  if (!std::isfinite(position[0] + position[1])) return false;
  const Vec point = in_space(position);
  bool found = false;
  any_cell_near({point, point}, tiers_.size() - 1, 0, 0, [&](std::int32_t column, std::int32_t row) {
    const Quad quad = seen_from(position, column, row);
    const Quad::Clearances room = quad.clearances(head_.handedness);
    const double slack = part_slack * (room.west + room.east + room.south + room.north);
    const auto is_near = [&](double clearance, const Pair& side) {  // as it was before its ends were rounded
      const double moved = head_.radius > 0 ? degrees_quantum : 0;
      return clearance >= -slack - moved * (std::abs(side[0]) + std::abs(side[1]));
    };
    if (!room.are_inside() &&
        (found || !(is_near(room.west, quad.c - quad.a) && is_near(room.east, quad.d - quad.b) &&
                    is_near(room.south, quad.b - quad.a) && is_near(room.north, quad.d - quad.c))))
      return false;
    i = column;
    j = row;
    found = true;
    return room.are_inside();
  });
  return found;
}

bool Locator::move_to(double x, double y, std::int32_t& i, std::int32_t& j) const {
  return (walk({x, y}, i, j, short_stride) && is_sure(i, j)) || find({x, y}, i, j);
}

Location Locator::locate(double x, double y) const {
  Location found{.is_tangent = is_polar(y)};
  found.is_inside = find({x, y}, found.i, found.j);
  const Quad quad =
      found.is_tangent ? seen_from_near_pole({x, y}, found.i, found.j) : corners(found.i, found.j, x);
  const auto [s, t] = (found.is_tangent ? quad : quad.seen_from({x, y})).parts(head_.handedness);
  found.parts = {between(s, 0, 1), between(t, 0, 1)};
  found.along_x = quad.along_x(found.parts[1]);
  found.along_y = quad.along_y(found.parts[0]);
  return found;
}

Pair Locator::position_at(std::int32_t i, std::int32_t j, const Pair& parts, bool is_tangent,
                          double x) const {
  const auto [s, t] = parts;
  if (!is_tangent) return corners(i, j, x).at(s, t);
  const Vec a = in_space(i, j), b = in_space(i + 1, j), c = in_space(i, j + 1), d = in_space(i + 1, j + 1);
  Vec v;
  for (int k = 0; k < 3; ++k) v[k] = (1 - t) * (a[k] + s * (b[k] - a[k])) + t * (c[k] + s * (d[k] - c[k]));
  return {maths::atan2(v[1], v[0]) / maths::degree,
          maths::atan2(v[2], maths::hypot(v[0], v[1])) / maths::degree};
}

std::optional<Locator::Across> Locator::across(std::int32_t i, std::int32_t j, int axis,
                                               bool is_onward) const {
  Pair beyond = {0.5, 0.5};
  beyond[axis] = is_onward ? 1.1 : -0.1;
  Across other{};
  if (!find(position_at(i, j, beyond, !is_plain(i, j), point(i, j)[0]), other.i, other.j))
    return std::nullopt;
  const auto ends_of_face = [&](std::int32_t column, std::int32_t row, bool is_far) {
    (axis == 0 ? column : row) += is_far ? 1 : 0;
    return std::array{in_space(column, row), in_space(column + axis, row + 1 - axis)};
  };
  const auto [first, last] = ends_of_face(i, j, is_onward);
  for (const bool is_turned : {false, true}) {
    const auto ends = ends_of_face(other.i, other.j, is_onward == is_turned);
    other.is_turned = is_turned;
    if (distance(first, ends[is_turned ? 1 : 0]) + distance(last, ends[is_turned ? 0 : 1]) <
        0.2 * distance(first, last))
      return other;
  }
  return std::nullopt;
}

bool Locator::Bounds::meets(const Bounds& other) const {
  for (int a = 0; a < 3; ++a)
    if (other.high[a] < low[a] || other.low[a] > high[a]) return false;
  return true;
}

}  // namespace tidewright::field
