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
[[gnu::always_inline]] inline Real look_up(const double* table, Word index, Real& next) {
  next = table[index + 1];
  return table[index];
}
[[gnu::always_inline]] inline Real square_root(Real x) { return __builtin_sqrt(x); }
[[gnu::always_inline]] inline bool all_hold(Truth truth) { return truth; }
template <auto rare>
[[gnu::always_inline]] inline Real mended(Real, Truth, auto... arguments) {
  return rare(arguments...);
}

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

#define DEFINE(name, arity, parameters, ...)                                                       \
  extern "C" [[gnu::target_clones("fma", "default")]] double tidewright_vector_##name parameters { \
    return whole_##name(__VA_ARGS__);                                                              \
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
