#include "dataset/audit/values.hpp"

#include <fmt/format.h>

#include <bit>
#include <cmath>

#include "dataset/array.hpp"
#include "dataset/cf/request.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr float least_mark = 400;  // in the file's units, once it has been mixed with winds
constexpr std::size_t block = 512;
// In m/s or Pa/s. Storms in the thermosphere reach half of the first.
constexpr double on_earth_max = 3000, anywhere_max = 3e8, weather_max = 90;
constexpr double gust_max = 400;  // in m/s, where weather lies on both sides
constexpr double jet_max = 1500;

[[gnu::target_clones("avx2", "default")]] bool are_all_small(const float* values, float least_large) {
  int large = 0;
  for (std::size_t i = 0; i < block; ++i) large |= static_cast<int>(std::abs(values[i]) >= least_large);
  return large == 0;
}

// The value that is furthest from 0, or 0 if none is as far as a mark.
float extreme_of(std::span<const float> values) {
  float extreme = 0;
  for (std::size_t first = 0; first < values.size(); first += block) {
    const std::span some = values.subspan(first, std::min(block, values.size() - first));
    if (some.size() == block && are_all_small(some.data(), least_mark)) continue;
    for (const float value : some)
      if (std::abs(value) >= least_mark && std::abs(value) > std::abs(extreme)) extreme = value;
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

// Of an islet, only a peak is left.
bool is_peak(float extreme, std::span<const float> values, const auto& is_weather) {
  constexpr std::size_t reach = 3;
  const auto at = static_cast<std::size_t>(std::ranges::find(values, extreme) - values.begin());
  const std::span before = values.first(at), after = values.subspan(at + 1);
  return std::ranges::any_of(before.last(std::min(reach, before.size())), is_weather) &&
         std::ranges::any_of(after.first(std::min(reach, after.size())), is_weather);
}

// A jet is as narrow, but has flanks, and goes on through the next rows, of at most `row_max` values.
bool is_jet(float extreme, std::span<const float> values, std::ptrdiff_t row_max, const auto& is_weather) {
  const std::ptrdiff_t at = std::ranges::find(values, extreme) - values.begin();
  const auto is_fast = [&](std::ptrdiff_t offset) {
    const std::ptrdiff_t n = at + offset;
    return n >= 0 && n < std::ssize(values) && values[n] / extreme > 0 && !is_weather(values[n]);
  };
  if (looks_like_a_mark(extreme) || !is_fast(-1) || !is_fast(1)) return false;
  for (std::ptrdiff_t row = 4; row <= row_max; ++row)
    for (const std::ptrdiff_t step : {row, -row})
      if (is_fast(step) && is_fast(2 * step) && is_fast(3 * step)) return true;
  return false;
}

// So does a spit of land. But a jet crosses the plane or dies away, and a spit ends as steeply as its flanks.
bool is_spit(float extreme, std::span<const float> values, Rows rows, const auto& is_weather) {
  const auto length = static_cast<std::ptrdiff_t>(rows.length),
             count = static_cast<std::ptrdiff_t>(rows.count);
  const std::ptrdiff_t at = std::ranges::find(values, extreme) - values.begin(), peak = at % (length * count);
  const std::span plane = values.subspan(at - peak, length * count);
  std::vector<bool> is_seen(plane.size());
  std::map<std::ptrdiff_t, float> crest;  // by row, as a share of the extreme
  unsigned edges = 0;
  for (std::vector<std::ptrdiff_t> pending{peak}; !pending.empty();) {
    const std::ptrdiff_t n = pending.back(), i = n % length, j = n / length;
    pending.pop_back();
    if (std::isnan(plane[n])) edges |= 16U;  // a jet may go on there
    if (is_seen[n] || !(plane[n] / extreme > 0) || is_weather(plane[n])) continue;
    is_seen[n] = true;
    crest[j] = std::max(crest[j], plane[n] / extreme);
    edges |=
        (i == 0 ? 1U : 0U) | (i == length - 1 ? 2U : 0U) | (j == 0 ? 4U : 0U) | (j == count - 1 ? 8U : 0U);
    for (const std::ptrdiff_t row : {j - 1, j, j + 1})
      for (const std::ptrdiff_t column : {i - 1, i, i + 1})
        if (row >= 0 && row < count && column >= 0 && column < length)
          pending.push_back(row * length + column);
  }
  const std::ptrdiff_t first = crest.begin()->first, last = crest.rbegin()->first;
  return std::popcount(edges) < 2 &&
         ((first > 0 && crest[first + 2] > 0.8) || (last < count - 1 && crest[last - 2] > 0.8));
}

// Most jets run that way too, so its crest must also be as level as a mark leaves it.
bool is_spit_along_a_row(float extreme, std::span<const float> values, Rows rows, const auto& is_weather) {
  const auto at = static_cast<std::size_t>(std::ranges::find(values, extreme) - values.begin());
  const auto is_crest = [&](float value) { return value / extreme > 0.995; };
  if (std::ranges::count_if(values.subspan(at - at % rows.length, rows.length), is_crest) < 3) return false;
  std::vector<float> turned(rows.length * rows.count);
  const std::span plane = values.subspan(at - at % turned.size(), turned.size());
  for (std::size_t n = 0; n < plane.size(); ++n)
    turned[n % rows.length * rows.count + n / rows.length] = plane[n];
  return rows.count > 2 && is_peak(extreme, turned, is_weather) &&
         is_spit(extreme, turned, {rows.count, rows.length}, is_weather);
}

bool is_the_earth(const field::Description& field) {
  return std::abs(field.radius / Request().radius - 1) < 0.01;
}

Result<> check_speeds(const field::Description& field, std::uint32_t variable, std::span<const float> values,
                      Rows rows) {
  const float extreme = variable < field.wind_components ? extreme_of(values) : 0;
  if (extreme == 0) return {};
  constexpr double of_unknown_units = 1e-6;  // so that only the likes of 1e20 are refused
  const std::string& units = field.variables[variable].units;
  const std::optional<double> to_metres = conversion_to_rate(units, "m");
  const double unit = to_metres.value_or(conversion_to_rate(units, "Pa").value_or(of_unknown_units));
  const bool is_on_earth = is_the_earth(field);
  const auto speed = [&](float value) { return std::abs(value) * unit; };
  const auto is_weather = [&](float value) { return speed(value) <= weather_max; };
  const auto is_unearthly = [&](float value) { return is_on_earth && speed(value) > on_earth_max; };
  const auto may_be_mark = [&](float value) {
    return is_unearthly(value) || (speed(value) > weather_max && looks_like_a_mark(value));
  };
  if (speed(extreme) > anywhere_max || (may_be_mark(extreme) && stands_out(extreme, values)))
    return bad_input(
        fmt::format("it has the value {0} {1}, at which no wind blows; if that marks what is missing, "
                    "declare it before any "
                    "regridding, as `ncatted -a missing_value,,o,f,{0}` does, or else correct its units "
                    "under [field.units]",
                    extreme, units));
  const auto weather = static_cast<std::size_t>(std::ranges::count_if(values, is_weather));
  const std::ptrdiff_t row_max =
      std::max(std::ssize(field.axes[0].points), std::ssize(field.axes[1].points)) + 1;
  if (((weather > 0 || is_unearthly(extreme)) && has_plateau(values, may_be_mark)) ||
      (is_unearthly(extreme) && 4 * weather > values.size()) ||
      (is_on_earth && to_metres && speed(extreme) > gust_max && 4 * weather > 3 * values.size() &&
       (is_spit_along_a_row(extreme, values, rows, is_weather) ||
        (is_peak(extreme, values, is_weather) &&
         (speed(extreme) > jet_max || !is_jet(extreme, values, row_max, is_weather) ||
          is_spit(extreme, values, rows, is_weather))))))
    return bad_input(fmt::format(
        "it has the value {} {}, at which no wind blows there, as when a mark of what is missing is "
        "interpolated "
        "or averaged; declare the mark as the missing_value of the original file and make this one again, or "
        "else correct its units under [field.units]",
        extreme, units));
  return {};
}

// How far a value lies beyond all those round it. 0 unless they are weather, and much alike.
float leap_at(std::size_t n, std::span<const float> values, Rows rows, float weather) {
  const std::size_t i = n % rows.length, j = n / rows.length % rows.count, plane = n - j * rows.length - i;
  float low = INFINITY, high = -INFINITY;
  for (std::size_t row = std::max<std::size_t>(j, 1) - 1; row < std::min(j + 2, rows.count); ++row)
    for (std::size_t at = std::max<std::size_t>(i, 1) - 1; at < std::min(i + 2, rows.length); ++at) {
      if (row == j && at == i) continue;
      const float other = values[plane + row * rows.length + at];
      if (!(std::abs(other) < weather)) return 0;
      low = std::min(low, other), high = std::max(high, other);
    }
  const float leap = std::max(values[n] - high, low - values[n]);
  return leap > 4 * (high - low) ? leap : 0;
}

double usual_difference(std::span<const float> values) {
  double sum = 0, count = 0;
  for (std::size_t n = 1; n < values.size(); ++n)
    if (const double apart = std::abs(values[n] - values[n - 1]); std::isfinite(apart)) sum += apart, ++count;
  return sum / count;
}

// Averaging leaves little of an islet's mark. But no wind is faster than any weather at one point alone.
Result<> check_spikes(const field::Description& field, std::uint32_t variable, std::span<const float> values,
                      Rows rows) {
  if (variable >= field.wind_components || rows.length < 3 || rows.count < 3 || field.rings ||
      !is_the_earth(field))
    return {};
  const std::string& units = field.variables[variable].units;
  const std::optional<double> to_metres = conversion_to_rate(units, "m");
  if (!to_metres) return {};
  const auto weather = static_cast<float>(weather_max / *to_metres);
  float leap = weather, spike = 0;
  for (std::size_t first = 0; first < values.size(); first += block) {
    if (first + block <= values.size() && are_all_small(&values[first], weather)) continue;
    for (std::size_t n = first; n < std::min(first + block, values.size()); ++n)
      if (const float its = std::abs(values[n]) >= weather ? leap_at(n, values, rows, weather) : 0;
          its > leap)
        leap = its, spike = values[n];
  }
  if (spike == 0 || leap < 10 * usual_difference(values)) return {};
  return bad_input(
      fmt::format("it has the value {} {} at one point alone, as when a mark of what is missing is averaged; "
                  "declare the mark as the missing_value of the original file, and make this one again",
                  spike, units));
}

}  // namespace

Result<> unpack_and_judge(const Packing& packing, const std::byte* raw, std::span<float> values, Rows rows,
                          const field::Description& field, std::uint32_t variable) {
  // What a wind has on the land of a mask is never used.
  const bool is_masked = variable < 2 && field.mesh && field.mesh->source.mask;
  if (!is_masked) TW_TRY(packing.vet_marks(raw, values.size(), rows.length));
  TW_TRY(packing.vet_range(raw, values.size()));
  packing.unpack(raw, values.size(), values.data());
  if (is_masked) return {};
  TW_TRY(check_speeds(field, variable, values, rows));
  return check_spikes(field, variable, values, rows);
}

}  // namespace tidewright::dataset::cf
