#include "field/locator.hpp"

#include <algorithm>
#include <cmath>

#include "field/maths.hpp"

namespace tidewright::field {
namespace {

// Cells change shape a little here, so it is north of every coast.
constexpr double tangent_latitude = 85;
constexpr double part_slack = 1e-9;  // so that rounding leaves no gap between two cells
constexpr std::int32_t moves_max = 8;

[[gnu::always_inline]] inline bool is_in_cell(double s, double t, double discriminant) {
  return (std::abs(s - 0.5) <= 0.5 + part_slack) & (std::abs(t - 0.5) <= 0.5 + part_slack) &
         (discriminant >= 0);
}

// A cell, as the points a + b s + c t + d s t.
struct Patch {
  // Not a constructor, which clang 19 fails to link into a function that has clones.
  [[gnu::always_inline]] static Patch of(const std::array<Pair, 4>& corners) {
    const Pair b = corners[1] - corners[0];
    return {corners[0], b, corners[2] - corners[0], corners[3] - corners[2] - b};
  }

  [[gnu::always_inline]] Pair along_x(double t) const { return {b[0] + d[0] * t, b[1] + d[1] * t}; }
  [[gnu::always_inline]] Pair along_y(double s) const { return {c[0] + d[0] * s, c[1] + d[1] * s}; }
  // The s and t of the origin, and a number that is negative if there are none.
  [[gnu::always_inline]] Vec origin(double handedness) const {
    const double square = cross(c, d), linear = cross(a, d) + cross(c, b), constant = cross(a, b);
    const double discriminant = linear * linear - 4 * square * constant;
    const double t = 2 * constant / (handedness * std::sqrt(discriminant > 0 ? discriminant : 0) - linear);
    const Pair side = along_x(t);
    return {-((a[0] + c[0] * t) * side[0] + (a[1] + c[1] * t) * side[1]) /
                (side[0] * side[0] + side[1] * side[1]),
            t, discriminant};
  }

  Pair a, b, c, d;
};

struct alignas(64) Patches {
  std::array<Lanes<double>, 8> corners;
  std::array<Lanes<double>, 2> parts;
  std::array<Lanes<double>, 4> sides;
  Lanes<std::int64_t> is_outside;
};

[[gnu::target_clones("avx2", "default")]] void solve(Patches& all, int count, double handedness) {
  for (int n = 0; n < count; ++n) {
    const auto corner = [&](int k) { return Pair{all.corners[2 * k][n], all.corners[2 * k + 1][n]}; };
    const Patch patch = Patch::of({corner(0), corner(1), corner(2), corner(3)});
    const auto [s, t, discriminant] = patch.origin(handedness);
    const Pair along_x = patch.along_x(t), along_y = patch.along_y(s);
    const bool is_inside = is_in_cell(s, t, discriminant);
    all.parts[0][n] = is_inside ? between(s, 0, 1) : s;
    all.parts[1][n] = is_inside ? between(t, 0, 1) : t;
    all.sides[0][n] = along_x[0];
    all.sides[1][n] = along_x[1];
    all.sides[2][n] = along_y[0];
    all.sides[3][n] = along_y[1];
    all.is_outside[n] = is_inside ? 0 : 1;
  }
}

}  // namespace

std::array<std::size_t, 4> Locator::corners_of(std::int32_t i, std::int32_t j) const {
  const std::size_t first = index_of(i, j), above = index_of(i, j + 1);
  return {first, first + 1, above, above + 1};
}

bool Locator::is_polar(double y) const { return radius_ > 0 && std::abs(y) > tangent_latitude; }

Vec Locator::in_space(const Pair& point) const {
  if (radius_ == 0) return {point[0], point[1], 0};
  const double longitude = point[0] * maths::degree, latitude = point[1] * maths::degree;
  const double ring = maths::cos(latitude);
  return {ring * maths::cos(longitude), ring * maths::sin(longitude), maths::sin(latitude)};
}

// The cell's corners, with the position at the origin.
[[gnu::always_inline]] inline Locator::Quad Locator::seen_from(const Pair& position, std::int32_t i,
                                                               std::int32_t j) const {
  if (is_polar(position[1])) return seen_from_near_pole(position, i, j);
  const auto [a, b, c, d] = corners_of(i, j);
  Quad quad = {points_[a] - position, points_[b] - position, points_[c] - position, points_[d] - position};
  if (radius_ == 0 ||
      std::abs(quad[0][0]) + std::abs(quad[1][0]) + std::abs(quad[2][0]) + std::abs(quad[3][0]) < 180)
    return quad;
  quad[0][0] = within_half_a_turn(quad[0][0]);
  for (int k = 1; k < 4; ++k) quad[k][0] = quad[0][0] + within_half_a_turn(quad[k][0] - quad[0][0]);
  return quad;
}

Locator::Quad Locator::shape_of(std::int32_t i, std::int32_t j) const { return seen_from(point(i, j), i, j); }

[[gnu::noinline]] Locator::Quad Locator::seen_from_near_pole(const Pair& position, std::int32_t i,
                                                             std::int32_t j) const {
  const double longitude = position[0] * maths::degree, latitude = position[1] * maths::degree;
  const double sin_x = maths::sin(longitude), cos_x = maths::cos(longitude), sin_y = maths::sin(latitude);
  const Vec east = {-sin_x, cos_x, 0}, north = {-sin_y * cos_x, -sin_y * sin_x, maths::cos(latitude)};
  Quad quad;
  std::ranges::transform(corners_of(i, j), quad.begin(), [&](std::size_t corner) {
    const Vec& point = in_space_[corner];
    if (point[2] * sin_y < 0) return Pair{NAN, NAN};  // the far side would cast the same shadow
    return Pair{dot(point, east) / maths::degree, dot(point, north) / maths::degree};
  });
  return quad;
}

// The parts may lie beyond the cell, or be NaN.
[[gnu::always_inline]] inline Location Locator::place_in(const Pair& position, std::int32_t i,
                                                         std::int32_t j) const {
  const Quad quad = seen_from(position, i, j);
  const Patch patch = Patch::of(quad);
  const auto [s, t, discriminant] = patch.origin(handedness_);
  const bool is_inside = is_in_cell(s, t, discriminant);
  return {i,
          j,
          {s, t},
          patch.along_x(is_inside ? t : between(t, 0, 1)),
          patch.along_y(is_inside ? s : between(s, 0, 1)),
          is_polar(position[1]),
          is_inside};
}

// To the cell that the parts point at. False if the walk ends here.
inline bool Locator::walk_on(std::int32_t& i, std::int32_t& j, const Pair& parts) const {
  const auto cells_to = [](double part) {
    return static_cast<std::int32_t>(between(part, -64, 64) + 64) - 64;
  };
  const std::int32_t from_i = i, from_j = j;
  i += cells_to(parts[0]);
  i = periodic_ && (i < 0 || i >= cells_[0]) ? (i % cells_[0] + cells_[0]) % cells_[0]
                                             : std::clamp(i, 0, cells_[0] - 1);
  j = std::clamp(j + cells_to(parts[1]), 0, cells_[1] - 1);
  return (i != from_i || j != from_j) && usable_[index_of(i, j)];
}

std::size_t Locator::bin_of(const Pair& position) const {
  const double middle = (low_[0] + high_[0]) / 2;
  const double x = radius_ > 0 ? middle + within_half_a_turn(position[0] - middle) : position[0];
  const auto column = static_cast<std::int32_t>(between((x - low_[0]) * bins_per_unit_[0], 0, bins_[0] - 1));
  const auto row =
      static_cast<std::int32_t>(between((position[1] - low_[1]) * bins_per_unit_[1], 0, bins_[1] - 1));
  return std::size_t{1} * row * bins_[0] + column;
}

[[gnu::noinline]] Location Locator::locate(double x, double y) const {
  const Pair position = {x, y};
  auto [i, j] = starts_[bin_of(position)];
  Location found;
  for (int move = 0; move < moves_max; ++move) {
    found = place_in(position, i, j);
    if (found.is_inside || !walk_on(i, j, found.parts)) break;
  }
  if (!found.is_inside && std::isfinite(x + y))
    search(position, in_space(position), tiers_.size() - 1, 0, 0, found);
  for (double& part : found.parts) part = between(part, 0, 1);
  return found;
}

// The same walk, a move at a time for all that are still walking, so that the arithmetic is done in vectors.
[[gnu::flatten]] void Locator::locate(LaneMask lanes, const Vecs& positions, Lanes<Location>& found) const {
  Lanes<int> walking;
  int count = 0;
  LaneMask undone = 0;
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    const auto [i, j] = starts_[bin_of({positions[0][lane], positions[1][lane]})];
    found[lane].i = i;
    found[lane].j = j;
    if (is_polar(positions[1][lane]))
      undone |= LaneMask{1} << lane;
    else
      walking[count++] = lane;
  }
  Patches patches;
  for (int move = 0; move < moves_max && count > 0; ++move) {
    for (int n = 0; n < count; ++n) {
      const int lane = walking[n];
      const Quad quad = seen_from({positions[0][lane], positions[1][lane]}, found[lane].i, found[lane].j);
#pragma GCC unroll 8
      for (int k = 0; k < 8; ++k) patches.corners[k][n] = quad[k / 2][k % 2];
    }
    solve(patches, count, handedness_);
    LaneMask outside = 0;
    for (int n = 0; n < count; ++n) {
      Location& place = found[walking[n]];
      place.parts = {patches.parts[0][n], patches.parts[1][n]};
      place.along_x = {patches.sides[0][n], patches.sides[1][n]};
      place.along_y = {patches.sides[2][n], patches.sides[3][n]};
      place.is_tangent = false;
      place.is_inside = true;
      outside |= static_cast<LaneMask>(patches.is_outside[n]) << n;
    }
    for (count = 0; outside != 0; outside &= outside - 1) {
      const int lane = walking[std::countr_zero(outside)];
      if (walk_on(found[lane].i, found[lane].j, found[lane].parts))
        walking[count++] = lane;
      else
        undone |= LaneMask{1} << lane;
    }
  }
  for (int n = 0; n < count; ++n) undone |= LaneMask{1} << walking[n];
  for (; undone != 0; undone &= undone - 1) {
    const int lane = std::countr_zero(undone);
    found[lane] = locate(positions[0][lane], positions[1][lane]);
  }
}

bool Locator::search(const Pair& position, const Vec& point, std::size_t tier, std::int32_t i, std::int32_t j,
                     Location& found) const {
  const auto& [columns, rows, blocks] = tiers_[tier];
  if (i >= columns || j >= rows) return false;
  const Bounds& bounds = blocks[std::size_t{1} * j * columns + i];
  for (int a = 0; a < 3; ++a)
    if (point[a] < bounds.low[a] || point[a] > bounds.high[a]) return false;
  if (tier > 0)
    return std::ranges::any_of(std::array{0, 1, 2, 3}, [&](int quarter) {
      return search(position, point, tier - 1, 2 * i + quarter % 2, 2 * j + quarter / 2, found);
    });
  for (std::int32_t row = j * block_cells; row < std::min((j + 1) * block_cells, cells_[1]); ++row)
    for (std::int32_t column = i * block_cells; column < std::min((i + 1) * block_cells, cells_[0]);
         ++column) {
      if (!usable_[index_of(column, row)]) continue;
      if (const Location here = place_in(position, column, row); here.is_inside) {
        found = here;
        return true;
      }
    }
  return false;
}

}  // namespace tidewright::field
