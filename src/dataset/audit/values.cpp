#include "dataset/audit/values.hpp"

#include <fmt/format.h>

#include <cmath>

#include "dataset/array.hpp"
#include "dataset/cf/prose.hpp"
#include "dataset/cf/request.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/variable.hpp"
#include "dataset/numbers.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr std::size_t block = 512;

// In m/s. Weather is what needs no scrutiny.
struct Limits {
  double weather, fastest;
};
constexpr Limits of_the_air{90, 250}, of_the_sea{5, 15}, of_anywhere{90, 3e8};
constexpr double pascals_per_metre = 12;  // of height, near the ground

// The value that is furthest from 0, or 0 if none is as far as `least`.
float extreme_of(std::span<const float> values, float least) {
  float extreme = 0;
  for (std::size_t first = 0; first < values.size(); first += block) {
    const std::span some = values.subspan(first, std::min(block, values.size() - first));
    if (const float most = largest_magnitude(some); most < least || most <= std::abs(extreme)) continue;
    for (const float value : some)
      if (std::abs(value) >= least && std::abs(value) > std::abs(extreme)) extreme = value;
  }
  return extreme;
}

// Where winds are that fast, one may well be 999.
bool stands_out(float extreme, std::span<const float> values) {
  return std::ranges::none_of(values, [&](float other) {
    return 2 * std::abs(other) > std::abs(extreme) && std::abs(other) < std::abs(extreme) &&
           !looks_like_a_mark(other);
  });
}

// Interpolation and averaging mix a mark with the winds beside it. Inland it stays as it was.
bool has_plateau(std::span<const float> values, const auto& may_be_mark) {
  return std::ranges::adjacent_find(values, [&](float a, float b) { return a == b && may_be_mark(a); }) !=
         values.end();
}

bool is_the_earth(const field::Description& field) {
  return std::abs(field.radius / Request().radius - 1) < 0.01;
}

// The names of dimensions are no help, since a NetCDF-4 file that is opened for its values has none.
bool is_of_the_sea(const Array& array, const field::Description& field) {
  for (const char* attribute : {"standard_name", "long_name"}) {
    // Words for both, as in "wind-driven current" and "wind over the ocean", leave it to the other evidence.
    const std::string said = words_of(array.text(attribute));
    const bool names_the_air =
        has_any_of(said, {"wind", " air"}) && !has_any_of(said, {" wind driven ", " wind induced "});
    const bool names_the_sea =
        has_any_of(said, {"water", " sea ice ", "ocean", "current", "momentum component"});
    if (names_the_air != names_the_sea) return names_the_sea;
  }
  if (has_any_of(array.name, {"wind"})) return false;
  const std::vector<double>& levels = field.axes[2].points;
  const bool are_all_below_zero = !levels.empty() && levels.front() < 0 && levels.back() <= 0;
  const bool has_depths =
      (field.z_positive == "down" || are_all_below_zero) && conversion(field.axes[2].units, "m");
  const auto is_of_roms = [](const field::MeshArray& points) {
    return points.name.ends_with("_rho") || points.name.ends_with("_psi");
  };
  return has_depths || (field.mesh && std::ranges::any_of(field.mesh->source.arrays, is_of_roms)) ||
         is_any_of(array.name,
                   {"uo", "vo", "wo", "vozocrtx", "vomecrty", "vovecrtz", "water_u", "water_v", "water_w"});
}

// What its marker may be, where that is too slow for looks_like_a_mark().
bool is_small_mark(float value) {
  return std::ranges::count(std::array{9.99f, 9.999f, 99.0f, 99.9f, 99.99f, 99.999f}, std::abs(value)) > 0;
}

Result<> check_speeds(const field::Description& field, std::uint32_t variable, const Array& array,
                      std::span<const float> values, float largest) {
  const std::string& units = field.variables[variable].units;
  const std::optional<double> to_metres = conversion_to_rate(units, "m"),
                              to_pascals = conversion_to_rate(units, "Pa");
  const bool is_sea = to_metres && is_of_the_sea(array, field) && (is_the_earth(field) || field.radius == 0);
  const Limits limits = is_sea ? of_the_sea : is_the_earth(field) ? of_the_air : of_anywhere;
  constexpr double of_unknown_units = 1e-6;  // so that only the likes of 1e20 are refused
  const double unit = to_metres.value_or(to_pascals.value_or(field.fastest ? 1 : of_unknown_units));
  const double weather = limits.weather / unit,
               fastest =
                   field.fastest.value_or(to_metres || to_pascals ? limits.fastest : of_anywhere.fastest) *
                   (to_pascals ? pascals_per_metre : 1) / unit;
  const auto least = static_cast<float>(std::min(weather, fastest));
  const float extreme = largest < least ? 0 : extreme_of(values, least);
  if (extreme == 0) return {};

  const auto may_be_mark = [&](float value) { return std::abs(value) > weather && looks_like_a_mark(value); };
  const bool has_weather =
      std::ranges::any_of(values, [&](float value) { return std::abs(value) <= weather; });
  const bool is_too_fast = std::abs(extreme) > static_cast<float>(fastest);
  const bool is_bare_mark =
      (is_too_fast || may_be_mark(extreme) || (has_weather && is_small_mark(extreme))) &&
      stands_out(extreme, values);
  if (!is_too_fast && !is_bare_mark && !(has_weather && has_plateau(values, may_be_mark))) return {};
  return bad_input(fmt::format(
      "it has the value {} {}, at which no {} there; {}, or else correct its units under [field.units]{}",
      extreme, units, is_sea ? "current flows" : "wind blows",
      is_bare_mark ? fmt::format("if that marks what is missing, declare it before any regridding, as "
                                 "`ncatted -a missing_value,,o,f,{}` does",
                                 extreme)
                   : "if a mark of what is missing was interpolated or averaged, declare it as the "
                     "missing_value of the original file and make this one again",
      is_too_fast ? fmt::format(". If it is true, raise [field] fastest from {:g} m/s",
                                field.fastest.value_or(limits.fastest))
                  : ""));
}

// How far a point, and all within `reach` of it, lie beyond the ring of points at that distance. 0 unless
// those are weather, and much alike.
float leap_at(std::size_t n, std::ptrdiff_t reach, std::span<const float> values, Rows rows, float weather) {
  const auto length = static_cast<std::ptrdiff_t>(rows.length),
             count = static_cast<std::ptrdiff_t>(rows.count);
  const auto at = static_cast<std::ptrdiff_t>(n), i = at % length, j = at / length % count;
  float low = INFINITY, high = -INFINITY, inner_low = INFINITY, inner_high = -INFINITY;
  for (std::ptrdiff_t dj = -std::min(reach, j); dj <= std::min(reach, count - 1 - j); ++dj)
    for (std::ptrdiff_t di = -std::min(reach, i); di <= std::min(reach, length - 1 - i); ++di) {
      const float other = values[at + dj * length + di];
      if (std::max(std::abs(di), std::abs(dj)) < reach) {
        inner_low = std::min(inner_low, other), inner_high = std::max(inner_high, other);
        continue;
      }
      if (!(std::abs(other) < weather)) return 0;
      low = std::min(low, other), high = std::max(high, other);
    }
  const float leap = std::max(inner_low - high, low - inner_high);
  return low <= high && leap > 4 * (high - low) ? leap : 0;
}

double usual_difference(std::span<const float> values) {
  double sum = 0, count = 0;
  for (std::size_t n = 1; n < values.size(); ++n)
    if (const double apart = std::abs(values[n] - values[n - 1]); std::isfinite(apart)) sum += apart, ++count;
  return sum / count;
}

// Averaging leaves little of an islet's mark. But no wind falls by more than any weather, from one point to
// the next, all round a spot.
Result<> check_spikes(const field::Description& field, std::uint32_t variable, std::span<const float> values,
                      Rows rows, float largest) {
  if (rows.length < 3 || rows.count < 3 || field.rings || !is_the_earth(field)) return {};
  const std::string& units = field.variables[variable].units;
  const std::optional<double> to_metres = conversion_to_rate(units, "m");
  if (!to_metres) return {};
  const auto weather = static_cast<float>(of_the_air.weather / *to_metres);
  if (largest < weather) return {};
  float leap = weather, spike = 0;
  for (std::size_t first = 0; first < values.size(); first += block) {
    if (largest_magnitude(values.subspan(first, std::min(block, values.size() - first))) < weather) continue;
    for (std::size_t n = first; n < std::min(first + block, values.size()); ++n)
      for (std::ptrdiff_t reach = 1; reach <= 2 && std::abs(values[n]) >= weather; ++reach)
        if (const float its = leap_at(n, reach, values, rows, weather); its > leap)
          leap = its, spike = values[n];
  }
  if (spike == 0 || leap < 10 * usual_difference(values)) return {};
  return bad_input(
      fmt::format("it has the value {} {} in one spot alone, as when a mark of what is missing is averaged; "
                  "declare the mark as the missing_value of the original file, and make this one again",
                  spike, units));
}

}  // namespace

Result<> unpack_and_vet(const Packing& packing, const std::byte* raw, std::span<float> values, Rows rows,
                        bool is_masked) {
  if (!is_masked) TW_TRY(packing.vet_marks(raw, values.size(), rows.length));
  TW_TRY(packing.vet_range(raw, values.size()));
  packing.unpack(raw, values.size(), values.data());
  return {};
}

Result<> judge_wind(const Array& array, std::span<const float> values, Rows rows,
                    const field::Description& field, std::uint32_t variable) {
  const float largest = largest_magnitude(values);
  TW_TRY(check_speeds(field, variable, array, values, largest));
  return check_spikes(field, variable, values, rows, largest);
}

}  // namespace tidewright::dataset::cf
