#include "dataset/audit/values.hpp"

#include <fmt/format.h>

#include <cmath>

#include "dataset/array.hpp"
#include "dataset/cf/request.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr float least_mark = 999;
constexpr std::size_t block = 512;
// In m/s or Pa/s. Storms in the thermosphere reach half of the first.
constexpr double on_earth_max = 3000, anywhere_max = 3e8, weather_max = 90;

[[gnu::target_clones("avx2", "default")]] bool are_all_small(const float* values) {
  int large = 0;
  for (std::size_t i = 0; i < block; ++i) large |= static_cast<int>(std::abs(values[i]) >= least_mark);
  return large == 0;
}

// The value that is furthest from 0, or 0 if none is as far as a mark.
float extreme_of(std::span<const float> values) {
  float extreme = 0;
  for (std::size_t first = 0; first < values.size(); first += block) {
    const std::span some = values.subspan(first, std::min(block, values.size() - first));
    if (some.size() == block && are_all_small(some.data())) continue;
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

Result<> check_speeds(const field::Description& field, std::uint32_t variable,
                      std::span<const float> values) {
  const float extreme = variable < field.wind_components ? extreme_of(values) : 0;
  if (extreme == 0) return {};
  constexpr double of_unknown_units = 1e-6;  // so that only the likes of 1e20 are refused
  const std::string& units = field.variables[variable].units;
  const double speed =
      std::abs(extreme) *
      conversion_to_rate(units, "m").value_or(conversion_to_rate(units, "Pa").value_or(of_unknown_units));
  const bool is_on_earth = std::abs(field.radius / Request().radius - 1) < 0.01;
  const bool may_be_mark =
      (speed > weather_max && looks_like_a_mark(extreme)) || (is_on_earth && speed > on_earth_max);
  if (speed <= anywhere_max && !(may_be_mark && stands_out(extreme, values))) return {};
  return bad_input(fmt::format(
      "it has the value {0} {1}, at which no wind blows; if that marks what is missing, declare it, as "
      "`ncatted -a missing_value,,o,f,{0}` does, or else correct its units under [field.units]",
      extreme, units));
}

}  // namespace

Result<> unpack_and_judge(const Packing& packing, const std::byte* raw, std::span<float> values,
                          const field::Description& field, std::uint32_t variable) {
  // What a wind has on the land of a mask is never used.
  const bool is_masked = variable < 2 && field.mesh && field.mesh->source.mask;
  if (!is_masked) TW_TRY(packing.vet_marks(raw, values.size()));
  TW_TRY(packing.vet_range(raw, values.size()));
  packing.unpack(raw, values.size(), values.data());
  return is_masked ? Result<>() : check_speeds(field, variable, values);
}

}  // namespace tidewright::dataset::cf
