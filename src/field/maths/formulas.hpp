// The functions of tidewright/detail/maths.hpp, written once for a number and for a register.
//
// Each has a formula with no branch, which says whether its arguments were `usual`, and a function that takes
// the others one at a time. The file that includes this has defined, and keeps to itself:
//
//   Real, Word, Truth: one double, its bits and a comparison's result; or a register of each
//   fused(), square_root(), look_up(), all_hold(), mended()
#pragma once

#include <array>
#include <boost/random/normal_distribution.hpp>
#include <numbers>

#include "field/maths/rare.hpp"

#define FORMULA [[gnu::always_inline]] inline

namespace tidewright::field::maths {
namespace {

#include <tidewright/detail/arc.hpp>

constexpr double rounder = 0x1.8p52;  // adding it leaves the nearest whole number in the lowest bits
constexpr double ln2 = std::numbers::ln2, ln2_rest = 0x1.abc9e3b39803fp-56;

// A sum of two, of which `low` is tiny.
struct Wide {
  Real high, low;
};
FORMULA Wide exact_sum(Real large, Real small) {
  const Real sum = large + small;
  return {sum, (large - sum) + small};
}
FORMULA Wide exact_product(Real a, Real b) {
  const Real product = a * b;
  return {product, fused(a, b, -product)};
}

// exp(x) * 2^n, for |x| up to half of ln 2. `rounded` is n + rounder.
FORMULA Real scaled_exp(Wide x, Real rounded) {
  const auto [first, lost] = exact_sum(all(1), x.high);
  const Real rest = fused(x.high * x.high, polynomial<taylor<12>(2, 1, 1)>(x.high), lost);
  return real_of(bits_of(first + fused(x.low, first + rest, rest)) + (bits_of(rounded) << 52));
}

FORMULA Real wide_exp(Wide x, Truth& usual) {
  usual = size_of(x.high) < 700;
  const Real rounded = fused(x.high, all(std::numbers::log2e), all(rounder)), n = rounded - rounder;
  return scaled_exp({fused(n, all(-ln2), x.high), fused(n, all(-ln2_rest), x.low)}, rounded);
}

FORMULA Real exp_formula(Truth& usual, Real x) { return wide_exp({x, Real{}}, usual); }

FORMULA Real exp2_formula(Truth& usual, Real x) {
  usual = size_of(x) < 1000;
  const Real rounded = x + rounder, part = x - (rounded - rounder);
  const auto [high, low] = exact_product(part, all(ln2));
  return scaled_exp({high, fused(part, all(ln2_rest), low)}, rounded);
}

// With x = 2^n (1 + s) / (1 - s), its logarithm is n ln 2 + 2 (s + s^3 / 3 + s^5 / 5 + ...).
struct Logarithm {
  FORMULA Logarithm(Real x, Truth& usual) {
    constexpr std::uint64_t root_half = 0x3fe6a09e667f3bcd, one = 0x3ffULL << 52, big = 0x433ULL << 52;
    constexpr double short_ln2 = 0x1.62e42fefa38p-1;  // so that n times it is exact
    usual = (x >= 0x1p-1022) & (x < 0x1p1023);
    const Word shifted = bits_of(x) + (one - root_half);
    const Real n = real_of(shifted >> 52 | big) - (0x1p52 + 1023),
               m = real_of((shifted << 12 >> 12) + root_half);
    const Real above = m - 1, below = m + 1, per_below = 1 / below;
    s.high = above * per_below;
    s.low = fused(s.high, (below - 1) - m, fused(-s.high, below, above)) * per_below;
    start = exact_sum(n * short_ln2, s.high + s.high);
    start.low = fused(n, all((ln2 - short_ln2) + ln2_rest), start.low);
  }
  template <int count>
  static consteval std::array<double, count> series(int first) {
    std::array<double, count> terms{};
    for (int i = 0; i < count; ++i) terms[i] = 2.0 / (first + 2 * i);
    return terms;
  }

  Wide s, start;  // the second is n ln 2 + 2 s.high
};

FORMULA Real log_formula(Truth& usual, Real x) {
  const auto [s, start] = Logarithm(x, usual);
  const Real square = s.high * s.high;
  return start.high + fused(square * s.high, polynomial<Logarithm::series<10>(3)>(square),
                            fused(s.low, all(2), start.low));
}

// The logarithm needs ten bits more than a double has, so its term in s^3 is wide too.
FORMULA Real pow_formula(Truth& usual, Real x, Real y) {
  constexpr double two_thirds = 2.0 / 3, two_thirds_rest = 0x1p-53 / 3;
  Truth has_logarithm;
  const auto [s, start] = Logarithm(x, has_logarithm);
  const Wide square = exact_product(s.high, s.high), cube = exact_product(square.high, s.high);
  const Wide term = exact_product(cube.high, all(two_thirds)), sum = exact_sum(start.high, term.high);
  Real rest = fused(fused(square.low, s.high, cube.low), all(two_thirds), term.low);
  rest = fused(cube.high, all(two_thirds_rest), rest) + (start.low + sum.low);
  rest = fused(s.low + s.low, fused(square.high, square.high + 1, all(1)), rest);
  rest = fused(cube.high * square.high, polynomial<Logarithm::series<11>(5)>(square.high), rest);
  const Wide logarithm = exact_sum(sum.high, rest), exponent = exact_product(y, logarithm.high);
  const Real power = wide_exp({exponent.high, fused(y, logarithm.low, exponent.low)}, usual);
  usual &= has_logarithm;
  return power;
}

// The sine of x and so many quarter turns.
FORMULA Real turned_sine(Real x, int quarters, Truth& usual) {
  constexpr double quarter = std::numbers::pi / 2, quarter_rest = 0x1.1a62633145c07p-54;
  const Real rounded = fused(x, all(1 / quarter), all(rounder)), n = rounded - rounder;
  const Real rough = fused(n, all(-quarter), x), r = fused(n, all(-quarter_rest), rough);
  const Real tail = fused(n, all(-quarter_rest), rough - r);
  usual = (size_of(x) < 0x1p20) & (size_of(r) > size_of(n) * 0x1p-40);
  const auto [square, square_rest] = exact_product(r, r);
  const auto [first, lost] = exact_sum(all(1), square * -0.5);
  const Real sine = r + fused(-square * r, polynomial<taylor<8>(3, 2, -1)>(square), tail * first);
  const Real cosine = first + fused(square * square, polynomial<taylor<7>(4, 2, -1)>(square),
                                    fused(-r, tail, fused(square_rest, all(-0.5), lost)));
  const Word quadrant = bits_of(rounded) + quarters, odd = -(quadrant & 1);
  return real_of(((bits_of(cosine) & odd) | (bits_of(sine) & ~odd)) ^ (quadrant >> 1 << 63));
}

FORMULA Real sin_formula(Truth& usual, Real x) { return turned_sine(x, 0, usual); }
FORMULA Real cos_formula(Truth& usual, Real x) { return turned_sine(x, 1, usual); }

consteval std::array<double, 19> arctangent_series() {
  std::array<double, 19> terms{};
  for (int i = 0; i < 19; ++i) terms[i] = (i % 2 == 0 ? -1.0 : 1.0) / (2 * i + 3);
  return terms;
}

// The angle is brought to within a sixteenth of a turn of an axis or a diagonal.
FORMULA Real angle_formula(Truth& usual, Real y, Real x) {
  constexpr double eighth = std::numbers::pi / 4;
  const Real a = size_of(y), b = size_of(x), small = a > b ? b : a, large = a > b ? a : b;
  usual = (a + b > 0x1p-900) & (a + b < 0x1p900);
  const Truth is_diagonal = small > large * (std::numbers::sqrt2 - 1);
  const Real t = (is_diagonal ? small - large : small) / (is_diagonal ? small + large : large);
  Real angle =
      fused(t * t * t, polynomial<arctangent_series()>(t * t), t) + (is_diagonal ? all(eighth) : Real{});
  angle = a > b ? 2 * eighth - angle : angle;
  angle = x < 0 ? 4 * eighth - angle : angle;
  return real_of(bits_of(angle) | bits_of(y) >> 63 << 63);
}

// The whole of a function.
template <auto formula, auto rare, class... Arguments>
FORMULA Real complete(Arguments... arguments) {
  Truth usual{};
  const Real results = formula(usual, arguments...);
  return all_hold(usual) ? results : mended<rare>(results, usual, arguments...);
}

// The ziggurat of Marsaglia and Tsang (2000), with Boost's 128 layers. It takes 97 words in 100 at once.
// A word's lowest seven bits are the layer, the next is the sign, and the top 52 are the place in the layer.
using Ziggurat = boost::random::detail::normal_table<double>;

FORMULA Real normal_formula(Truth& usual, Real real) {
  const Word word = bits_of(real), layer = word & 127;
  Real next;
  const Real x = (real_of(word >> 12 | 0x3ffULL << 52) - 1) * look_up(Ziggurat::table_x, layer, next);
  usual = x < next;
  return real_of(bits_of(x) | word >> 7 << 63);
}

FORMULA Real whole_exp(Real x) { return complete<exp_formula, rare::exp>(x); }
FORMULA Real whole_exp2(Real x) { return complete<exp2_formula, rare::exp2>(x); }
FORMULA Real whole_log(Real x) { return complete<log_formula, rare::log>(x); }
FORMULA Real whole_sin(Real x) { return complete<sin_formula, rare::sin>(x); }
FORMULA Real whole_cos(Real x) { return complete<cos_formula, rare::cos>(x); }
FORMULA Real whole_normal(Real word) { return complete<normal_formula, rare::normal>(word); }
FORMULA Real whole_pow(Real x, Real y) { return complete<pow_formula, rare::pow>(x, y); }
FORMULA Real whole_angle(Real y, Real x) { return complete<angle_formula, rare::angle>(y, x); }

// Any way along it. The end is on the unit sphere, with x through the meridian of the start.
struct LongArc {
  FORMULA LongArc(Real latitude, const Arc& arc) {
    const Real east = arc.east * degree, north = arc.north * degree;
    const Real length = square_root(east * east + north * north);
    const Real cosine = whole_cos(latitude * degree), sine = whole_sin(latitude * degree);
    const Real out = whole_cos(length), across = whole_sin(length),
               along = length > 0 ? across / length : all(1);
    x = out * cosine - along * north * sine, y = along * east, z = out * sine + along * north * cosine;
  }

  Real x, y, z;
};

FORMULA bool is_flat(Real degrees_per_metre) {
  double first = 0;
  __builtin_memcpy(&first, &degrees_per_metre, sizeof first);
  return first == 0;
}

FORMULA Real whole_moved_x(Real x, Real y, Real east, Real north, Real degrees_per_metre) {
  if (is_flat(degrees_per_metre)) return x + east;
  Truth is_short{};
  const Arc arc(y, east, north, degrees_per_metre, is_short);
  const Real near = arc.moved_x(x);
  if (all_hold(is_short)) [[likely]]
    return near;
  const LongArc end(y, arc);
  const Real far = x + whole_angle(end.y, end.x) / degree;
  return is_short ? near : far;
}

FORMULA Real whole_moved_y(Real y, Real east, Real north, Real degrees_per_metre) {
  if (is_flat(degrees_per_metre)) return y + north;
  Truth is_short{};
  const Arc arc(y, east, north, degrees_per_metre, is_short);
  const Real near = arc.moved_y(y);
  if (all_hold(is_short)) [[likely]]
    return near;
  const LongArc end(y, arc);
  const Real far = whole_angle(end.z, square_root(end.x * end.x + end.y * end.y)) / degree;
  return is_short ? near : far;
}

}  // namespace
}  // namespace tidewright::field::maths

// For each function: its name, its arity as x86's vector ABI spells it, its parameters and its arguments.
#define TIDEWRIGHT_FORMULAS(EACH, T)                             \
  EACH(exp, v, (T x), x)                                         \
  EACH(exp2, v, (T x), x)                                        \
  EACH(log, v, (T x), x)                                         \
  EACH(sin, v, (T x), x)                                         \
  EACH(cos, v, (T x), x)                                         \
  EACH(normal, v, (T x), x)                                      \
  EACH(pow, vv, (T x, T y), x, y)                                \
  EACH(angle, vv, (T y, T x), y, x)                              \
  EACH(moved_x, vvvvv, (T x, T y, T e, T n, T k), x, y, e, n, k) \
  EACH(moved_y, vvvv, (T y, T e, T n, T k), y, e, n, k)
