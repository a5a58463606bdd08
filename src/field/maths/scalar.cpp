// The functions of tidewright/detail/maths.hpp for one number, which are the definition, and for the
// registers of processors that are too old for the formulas.
#include <Random123/philox.h>

#include <bit>
#include <cstdint>
#include <tidewright/detail/random.hpp>

namespace tidewright::field::maths {
namespace {

using Real = double;
using Word = std::uint64_t;
using Truth = bool;

// A correctly rounded fma has one answer, whether the processor or the C library gives it.
[[gnu::always_inline]] inline Real fused(Real a, Real b, Real c) { return __builtin_fma(a, b, c); }
[[gnu::always_inline]] inline Real look_up(const double* table, Word index) { return table[index]; }

}  // namespace
}  // namespace tidewright::field::maths

#include "field/maths/formulas.hpp"

namespace tidewright {

Random::Random(std::uint64_t seed, std::uint64_t who, std::uint64_t when) {
  const auto low = [](std::uint64_t word) { return static_cast<std::uint32_t>(word); };
  const auto block = r123::Philox4x32()({{low(who), low(who >> 32), low(when), low(when >> 32)}},
                                        {{low(seed), low(seed >> 32)}});
  first_ = std::uint64_t{block[1]} << 32 | block[0];
  second_ = std::uint64_t{block[3]} << 32 | block[2];
}

namespace field::maths {
namespace {

// On the unit sphere, with x through the meridian of the start.
std::array<double, 3> end_of_arc(double latitude, double east, double north, double degrees_per_metre) {
  east *= degrees_per_metre * degree;
  north *= degrees_per_metre * degree;
  const double cosine = cos(latitude * degree), sine = sin(latitude * degree);
  const double arc = __builtin_sqrt(east * east + north * north);
  const double out = cos(arc), along = arc > 0 ? sin(arc) / arc : 1;
  return {out * cosine - along * north * sine, along * east, out * sine + along * north * cosine};
}

using Two = double __attribute__((vector_size(16)));
using Four = double __attribute__((vector_size(32)));

}  // namespace

// The word's place lies in a wedge or in the tail. It begins a stream for whatever more is needed.
double rare::normal(double word) {
  Random more(bits_of(word), 0, 0);
  for (;; word = real_of(more.bits())) {
    bool is_inside = false;
    const double x = normal_formula(is_inside, word);
    if (is_inside) return x;
    if (const Word layer = bits_of(word) & 127; layer > 0) {
      const double low = Ziggurat::table_y[layer], high = Ziggurat::table_y[layer + 1];
      if (low + more.uniform() * (high - low) < exp(-0.5 * x * x)) return x;
      continue;
    }
    for (const double start = Ziggurat::table_x[1];;) {
      const double beyond = -log(1 - more.uniform()) / start;
      if (-2 * log(1 - more.uniform()) > beyond * beyond) return __builtin_copysign(start + beyond, x);
    }
  }
}

double rare::moved_x(double x, double y, double east, double north, double degrees_per_metre) {
  const auto end = end_of_arc(y, east, north, degrees_per_metre);
  return x + atan2(end[1], end[0]) / degree;
}

double rare::moved_y(double y, double east, double north, double degrees_per_metre) {
  const auto end = end_of_arc(y, east, north, degrees_per_metre);
  return atan2(end[2], __builtin_sqrt(end[0] * end[0] + end[1] * end[1])) / degree;
}

#define DEFINE(name, arity, parameters, ...)                                                       \
  extern "C" [[gnu::target_clones("fma", "default")]] double tidewright_vector_##name parameters { \
    bool usual = false;                                                                            \
    const double result = name##_formula(usual, __VA_ARGS__);                                      \
    return usual ? result : rare::name(__VA_ARGS__);                                               \
  }
TIDEWRIGHT_FORMULAS(DEFINE, double)

#define LANE_BY_LANE(Vector, name, ...)                                                \
  {                                                                                    \
    Vector results;                                                                    \
    for (unsigned i = 0; i < sizeof results / sizeof(double); ++i)                     \
      results[i] = [i](const auto&... each) { return name(each[i]...); }(__VA_ARGS__); \
    return results;                                                                    \
  }
#define FOR_SSE2(name, arity, parameters, ...)                                      \
  extern "C" Two _ZGVbN2##arity##_tidewright_vector_##name parameters LANE_BY_LANE( \
      Two, tidewright_vector_##name, __VA_ARGS__)
#define FOR_AVX(name, arity, parameters, ...)                                                               \
  extern "C" [[gnu::target("avx")]] Four _ZGVcN4##arity##_tidewright_vector_##name parameters LANE_BY_LANE( \
      Four, tidewright_vector_##name, __VA_ARGS__)
TIDEWRIGHT_FORMULAS(FOR_SSE2, Two)
TIDEWRIGHT_FORMULAS(FOR_AVX, Four)

}  // namespace field::maths
}  // namespace tidewright
