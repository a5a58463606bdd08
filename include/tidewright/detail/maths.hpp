// Functions that also have forms for whole registers, so that clang can vectorise a loop which calls them
// (src/physics/compile/clang.hpp). All forms of one have the same bits, on every processor. See
// src/field/maths.
#pragma once

#include <array>
#include <cstdint>

#ifdef __clang__  // which only lints this
#define TIDEWRIGHT_VECTORISED [[gnu::const]]
#else
#define TIDEWRIGHT_VECTORISED [[gnu::const, gnu::simd("notinbranch")]]
#endif

namespace tidewright::detail {

// Each is within an ulp. In a physics file, the C library's names mean these.
TIDEWRIGHT_VECTORISED double exp(double x) noexcept asm("tidewright_vector_exp");
TIDEWRIGHT_VECTORISED double exp2(double x) noexcept asm("tidewright_vector_exp2");
TIDEWRIGHT_VECTORISED double log(double x) noexcept asm("tidewright_vector_log");
TIDEWRIGHT_VECTORISED double sin(double x) noexcept asm("tidewright_vector_sin");
TIDEWRIGHT_VECTORISED double cos(double x) noexcept asm("tidewright_vector_cos");
TIDEWRIGHT_VECTORISED double pow(double x, double y) noexcept asm("tidewright_vector_pow");

// As atan2, but within three ulps, so it is for the engine alone.
TIDEWRIGHT_VECTORISED double angle_of(double y, double x) noexcept asm("tidewright_vector_angle");

// A normal number, from the 64 random bits of `word`.
TIDEWRIGHT_VECTORISED double normal_of(double word) noexcept asm("tidewright_vector_normal");

// Where a great circle ends that sets out with so many metres east and north. With 0 degrees a metre, the
// grid is flat. Either all lanes of a register are on a flat grid, or none is.
TIDEWRIGHT_VECTORISED double moved_x(double x, double y, double east, double north,
                                     double degrees_per_metre) noexcept asm("tidewright_vector_moved_x");
TIDEWRIGHT_VECTORISED double moved_y(double y, double east, double north, double degrees_per_metre) noexcept
    asm("tidewright_vector_moved_y");

namespace one_lane {
using Real = double;
using Word = std::uint64_t;
using Truth = bool;
constexpr double degree = 3.14159265358979323846 / 180;
[[gnu::always_inline]] inline Real fused(Real a, Real b, Real c) { return __builtin_fma(a, b, c); }
#include "arc.hpp"
}  // namespace one_lane

// This is made true for the wide forms, which have fused products (src/physics/compile/forms.hpp).
constexpr bool has_arcs_in_line = false;

// As moved_x() and moved_y(). In line, the two share their arc, and a vectorised loop makes no call.
[[gnu::always_inline]] inline std::array<double, 2> moved(double x, double y, double east, double north,
                                                          double degrees_per_metre) {
  if constexpr (has_arcs_in_line) {
    if (degrees_per_metre == 0) return {x + east, y + north};
    bool is_short = false;
    const one_lane::Arc arc(y, east, north, degrees_per_metre, is_short);
    if (is_short) [[likely]]
      return {arc.moved_x(x), arc.moved_y(y)};
  }
  return {moved_x(x, y, east, north, degrees_per_metre), moved_y(y, east, north, degrees_per_metre)};
}

}  // namespace tidewright::detail
