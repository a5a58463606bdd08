// Functions that also have forms for whole registers, so that g++ can vectorise a loop which calls them
// outside any branch. All forms of one have the same bits, on every processor. See src/field/maths.
#pragma once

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

}  // namespace tidewright::detail
