#include "dataset/mesh/figure.hpp"

#include <algorithm>

#include "dataset/mesh/projection.hpp"

namespace tidewright::dataset {
namespace {

using field::Vec;

constexpr double of_wgs84 = 0.006'739'496'742;         // the other ellipsoids in use are within 2% of it
constexpr std::size_t places_max = 32, reach_max = 8;  // along each axis

// East and north, of length 1.
std::array<double, 2> heading(const Vec& at, const field::MeshPoint& from, const field::MeshPoint& to) {
  const Vec a = in_space(from), b = in_space(to), way{b[0] - a[0], b[1] - a[1], b[2] - a[2]};
  const double east = at[0] * way[1] - at[1] * way[0],
               north = way[2] - at[2] * (at[0] * way[0] + at[1] * way[1] + at[2] * way[2]),
               length = std::sqrt(east * east + north * north);
  return {east / length, north / length};
}

// How far rows and columns are from a right angle on the sphere, and would be if they had one on the
// ellipsoid. Along meridians and parallels, both figures give the same directions.
struct Skew {
  double found_squared = 0, expected_squared = 0, product = 0;

  bool is_square_on_the_ellipsoid() const {
    return expected_squared > 1e-12 && std::abs(product / expected_squared - 1) < 0.2 &&
           product * product > 0.8 * found_squared * expected_squared;
  }
  bool may_be_of_the_ellipsoid() const {
    return expected_squared > 1e-12 && 4 * found_squared > expected_squared;
  }
};

// By least squares, from the points that lie `reach` cells to either side of some places.
Skew skew_of(const Sheet& sheet, std::size_t reach) {
  double found_squared = 0, expected_squared = 0, product = 0;
  for (std::size_t j = reach; j + reach < sheet.rows; j += sheet.rows / places_max + 1)
    for (std::size_t i = reach; i + reach < sheet.columns; i += sheet.columns / places_max + 1) {
      const Vec at = in_space(sheet.at(i, j));
      const auto x = heading(at, sheet.at(i - reach, j), sheet.at(i + reach, j)),
                 y = heading(at, sheet.at(i, j - reach), sheet.at(i, j + reach));
      const double found = x[0] * y[0] + x[1] * y[1],
                   expected = 2 * of_wgs84 * (1 - at[2] * at[2]) * x[1] * y[1];
      if (!std::isfinite(found)) continue;
      found_squared += found * found;
      expected_squared += expected * expected;
      product += found * expected;
    }
  return {found_squared, expected_squared, product};
}

}  // namespace

Result<std::optional<double>> oblateness_of(const Sheet& sheet, const cf::Curved* map) {
  if (!sheet.units.empty()) return std::nullopt;
  // The longer reach sees through the rounding of a fine grid's points.
  const Skew near = skew_of(sheet, 1), far = skew_of(sheet, reach_max);
  if (near.is_square_on_the_ellipsoid() || far.is_square_on_the_ellipsoid()) return of_wgs84;
  // A map that is not conformal is square on neither, so only its projection can tell.
  if (!map || !(far.expected_squared > 0 ? far : near).may_be_of_the_ellipsoid()) return std::nullopt;
  if (map->projection.empty() && !map->is_flattened) return std::nullopt;
  const Result<bool> is_oblate = map->projection.empty() ? true : is_of_an_ellipsoid(map->projection);
  TW_TRY(is_oblate);
  return *is_oblate ? std::optional(of_wgs84) : std::nullopt;
}

}  // namespace tidewright::dataset
