// The functions that have vector forms: each form against the scalar one, and that against long doubles.
#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

#include "field/kernels/kernels.hpp"
#include "field/maths/randoms.hpp"

namespace tidewright::field {
namespace {

using Numbers = std::vector<double>;
constexpr std::size_t count = 1 << 18;

// Spread evenly, or over all sizes; the first few are odd ones.
Numbers between(double low, double high, unsigned seed = 1) {
  std::mt19937_64 engine(seed);
  Numbers numbers = {0.0, -0.0, 1, -1, 2, 0.5, M_PI, M_PI / 2, 90, 5e-324, 1e308, INFINITY, -INFINITY, NAN};
  std::ranges::shuffle(numbers, engine);
  while (numbers.size() < count) {
    const double x = std::uniform_real_distribution(low, high)(engine);
    numbers.push_back(engine() % 4 == 0 ? std::ldexp(x, -static_cast<int>(engine() % 60)) : x);
  }
  return numbers;
}

// They are called by name, so that the test does not depend on what the compiler vectorises.
using Two = double __attribute__((vector_size(16)));
using Four = double __attribute__((vector_size(32)));
using Eight = double __attribute__((vector_size(64)));

#define IN_FORM(isa, Vector, ...)                                                                       \
  template <class... Each>                                                                              \
  [[gnu::target(__VA_ARGS__)]] Numbers in_##isa(void (*function)(), const Each&... arguments) {         \
    Numbers results(count);                                                                             \
    typedef double Loose __attribute__((vector_size(sizeof(Vector)), aligned(8), may_alias));           \
    const auto form = reinterpret_cast<Vector (*)(decltype(void(arguments), Vector())...)>(function);   \
    for (std::size_t i = 0; i < count; i += sizeof(Vector) / sizeof(double))                            \
      *reinterpret_cast<Loose*>(&results[i]) = form(*reinterpret_cast<const Loose*>(&arguments[i])...); \
    return results;                                                                                     \
  }
IN_FORM(twos, Two, "sse2")
IN_FORM(fours, Four, "avx")
IN_FORM(eights, Eight, "avx512f")

void expect_same_bits(const Numbers& wanted, const Numbers& got, const char* what) {
  for (std::size_t i = 0; i < count; ++i) {
    if (std::isnan(wanted[i]) && std::isnan(got[i])) continue;
    ASSERT_EQ(std::bit_cast<std::uint64_t>(wanted[i]), std::bit_cast<std::uint64_t>(got[i]))
        << what << ' ' << i;
  }
}

template <class... Each>
Numbers in_every_form(double (*scalar)(decltype(Each()[0] + 0)...), std::array<void (*)(), 4> forms,
                      const Each&... arguments) {
  Numbers results(count);
  for (std::size_t i = 0; i < count; ++i) results[i] = scalar(arguments[i]...);
  expect_same_bits(results, in_twos(forms[0], arguments...), "SSE2");
  if (best_instruction_set() == InstructionSet::plain) return results;
  expect_same_bits(results, in_fours(forms[1], arguments...), "AVX");
  expect_same_bits(results, in_fours(forms[2], arguments...), "AVX2");
  if (best_instruction_set() == InstructionSet::avx512)
    expect_same_bits(results, in_eights(forms[3], arguments...), "AVX-512");
  return results;
}

#define FORMS(name, v)                                                                              \
  extern "C" void _ZGVbN2##v##_tidewright_vector_##name(), _ZGVcN4##v##_tidewright_vector_##name(), \
      _ZGVdN4##v##_tidewright_vector_##name(), _ZGVeN8##v##_tidewright_vector_##name();             \
  constexpr std::array name##_forms = {                                                             \
      _ZGVbN2##v##_tidewright_vector_##name, _ZGVcN4##v##_tidewright_vector_##name,                 \
      _ZGVdN4##v##_tidewright_vector_##name, _ZGVeN8##v##_tidewright_vector_##name}
FORMS(exp, v);
FORMS(exp2, v);
FORMS(log, v);
FORMS(sin, v);
FORMS(cos, v);
FORMS(normal, v);
FORMS(pow, vv);
FORMS(angle, vv);
FORMS(moved_x, vvvvv);
FORMS(moved_y, vvvv);

void expect_within_an_ulp(const Numbers& got, auto truth) {
  for (std::size_t i = 0; i < count; ++i) {
    const long double wanted = truth(i);
    const auto rounded = static_cast<double>(wanted);
    if (std::isnan(rounded)) {
      ASSERT_TRUE(std::isnan(got[i])) << i;
    } else if (wanted == rounded || std::isinf(rounded)) {
      ASSERT_TRUE(got[i] == rounded || std::isfinite(rounded)) << i;
      ASSERT_EQ(std::signbit(got[i]), std::signbit(rounded)) << i;
    }
    if (!std::isfinite(rounded)) continue;
    ASSERT_LT(std::abs(got[i] - wanted), std::nextafter(std::abs(rounded), INFINITY) - std::abs(rounded))
        << i;
  }
}

TEST(Maths, OfOneNumberAreWithinAnUlpInEveryForm) {
  for (const double size : {2.0, 40.0, 1100.0, 3e6, 1e300}) {
    const Numbers x = between(-size, size);
    expect_within_an_ulp(in_every_form(detail::exp, exp_forms, x), [&](auto i) { return expl(x[i]); });
    expect_within_an_ulp(in_every_form(detail::exp2, exp2_forms, x), [&](auto i) { return exp2l(x[i]); });
    expect_within_an_ulp(in_every_form(detail::log, log_forms, x), [&](auto i) { return logl(x[i]); });
    expect_within_an_ulp(in_every_form(detail::sin, sin_forms, x), [&](auto i) { return sinl(x[i]); });
    expect_within_an_ulp(in_every_form(detail::cos, cos_forms, x), [&](auto i) { return cosl(x[i]); });
  }
}

TEST(Maths, PowersAreWithinAnUlpAndExactWhereTheyCanBe) {
  for (const auto [base, exponent] : {std::array{2.0, 2000.0}, {1e5, 4.0}, {1e5, 70.0}, {1e300, 1.1}}) {
    const Numbers x = between(-0.1 * base, base), y = between(-exponent, exponent, 2);
    expect_within_an_ulp(in_every_form(detail::pow, pow_forms, x, y),
                         [&](auto i) { return powl(x[i], y[i]); });
  }
  for (double base = 1; base < 3000; ++base) {
    ASSERT_EQ(detail::pow(base * base, 0.5), base);
    ASSERT_EQ(detail::pow(base / 7, 1), base / 7);
    for (double n = 0, power = 1; power < 0x1p53 && n < 60; ++n, power *= base)
      ASSERT_EQ(detail::pow(base, n), power);
  }
  for (int n = -1074; n < 1024; ++n) ASSERT_EQ(detail::exp2(n), std::ldexp(1, n));
}

TEST(Maths, AnglesAreWithinThreeUlpsInEveryForm) {
  const Numbers y = between(-3, 3), x = between(-3, 3, 2),
                angles = in_every_form(detail::angle_of, angle_forms, y, x);
  for (std::size_t i = 0; i < count; ++i) {
    const long double wanted = atan2l(y[i], x[i]);
    if (std::isnan(wanted)) continue;
    const double size = std::abs(static_cast<double>(wanted));
    ASSERT_LE(std::abs(angles[i] - wanted), 3 * (std::nextafter(size, 4) - size)) << y[i] << ' ' << x[i];
  }
}

TEST(Maths, MovesFollowAGreatCircleInEveryForm) {
  constexpr long double degree = M_PIl / 180;
  for (const double metres : {1e2, 2e4, 1e7}) {
    const Numbers x = between(-180, 180), y = between(-91, 91, 2), east = between(-metres, metres, 3),
                  north = between(-metres, metres, 4), scale(count, 1e-5), flat(count, 0);
    const Numbers lon = in_every_form(detail::moved_x, moved_x_forms, x, y, east, north, scale);
    const Numbers lat = in_every_form(detail::moved_y, moved_y_forms, y, east, north, scale);
    const Numbers flat_x = in_every_form(detail::moved_x, moved_x_forms, x, y, east, north, flat);
    const Numbers flat_y = in_every_form(detail::moved_y, moved_y_forms, y, east, north, flat);
    for (std::size_t i = 14; i < count; ++i) {
      ASSERT_EQ(flat_x[i], x[i] + east[i]);
      ASSERT_EQ(flat_y[i], y[i] + north[i]);
      const long double arc = hypotl(east[i], north[i]) * 1e-5L * degree, bearing = atan2l(east[i], north[i]);
      const long double from = y[i] * degree, to = lat[i] * degree, turn = (lon[i] - x[i]) * degree;
      const long double miss = std::hypot(
          cosl(to) * cosl(turn) - (cosl(arc) * cosl(from) - sinl(arc) * cosl(bearing) * sinl(from)),
          cosl(to) * sinl(turn) - sinl(arc) * sinl(bearing),
          sinl(to) - (cosl(arc) * sinl(from) + sinl(arc) * cosl(bearing) * cosl(from)));
      ASSERT_LT(miss, 1e-4 * arc + 1e-14) << i;
    }
  }
}

TEST(Maths, NormalNumbersHaveTheirDistributionOutToTheTails) {
  std::vector<double> bins(40);  // of a quarter each, from -5 to 5
  constexpr int rounds = 64;
  for (int round = 0; round < rounds; ++round) {
    Numbers words(count);
    for (std::size_t i = 0; i < count; ++i) words[i] = std::bit_cast<double>(Random(7, i, round).bits());
    for (const double x : in_every_form(detail::normal_of, normal_forms, words))
      ++bins[static_cast<int>(std::clamp(4 * x + 20, 0.0, 39.0))];
  }
  double chi_square = 0;
  for (int bin = 0; bin < 40; ++bin) {
    const auto below = [](int edge) {
      return edge % 40 == 0 ? edge / 40 : std::erfc((20 - edge) / 4.0 / M_SQRT2) / 2;
    };
    const double expected = rounds * count * (below(bin + 1) - below(bin));
    chi_square += (bins[bin] - expected) * (bins[bin] - expected) / expected;
  }
  EXPECT_LT(chi_square, 72);  // which 39 degrees of freedom pass 999 times in 1000
}

TEST(Random, IsXoroshiroBegunFromPhilox) {
  // Philox4x32-10 of zeros is 6627e8d5 e169c58d bc57ac4c 9b00dbd8, by its authors' table.
  std::uint64_t a = 0xe169c58d6627e8d5, b = 0x9b00dbd8bc57ac4c;
  Random random(0, 0, 0), twin = random;
  for (int i = 0; i < 1000; ++i) {
    const std::uint64_t word = std::rotl(a + b, 17) + a;
    b ^= a;
    a = std::rotl(a, 49) ^ b ^ (b << 21);
    b = std::rotl(b, 28);
    ASSERT_EQ(random.bits(), word);
    ASSERT_EQ(twin.uniform(), static_cast<double>(word >> 11) * 0x1p-53);
  }
}

TEST(Random, BeginsAlikeForABatch) {
  std::mt19937_64 engine(1);
  for (const InstructionSet set : {InstructionSet::avx2, InstructionSet::avx512}) {
    for (int size = 1; size <= lanes_max && set <= best_instruction_set(); ++size) {
      Lanes<std::uint64_t> ids;
      Lanes<std::uint32_t> steps;
      Lanes<Random> randoms;
      std::ranges::generate(ids, std::ref(engine));
      std::ranges::generate(steps, std::ref(engine));
      const std::uint64_t seed = engine(), first = engine();
      (set == InstructionSet::avx2 ? maths::begin_randoms_avx2 : maths::begin_randoms_avx512)(
          seed, first, ids.data(), steps.data(), size, randoms.data());
      for (int i = 0; i < size; ++i)
        ASSERT_EQ(randoms[i].bits(), Random(seed, first + ids[i], steps[i]).bits());
    }
  }
}

}  // namespace
}  // namespace tidewright::field
