// tw::Random, linked into each user's physics. Its words are Philox4x64-10 of (who, when, block), keyed by
// the seed.
#include <Random123/philox.h>
#include <immintrin.h>

#include <bit>
#include <boost/random/normal_distribution.hpp>
#include <tidewright/physics.hpp>

namespace tidewright {
namespace {

using Eight = std::uint64_t __attribute__((vector_size(64)));
struct Product {
  Eight high, low;
};

[[gnu::target("avx512f")]] Eight lower_halves(Eight a, std::uint64_t b) {
  return Eight(_mm512_mul_epu32(__m512i(a), __m512i(b + Eight{})));
}

[[gnu::target("avx512f")]] Product product(Eight x, std::uint64_t factor) {
  constexpr std::uint64_t half = 0xffffffff;
  const Eight lowest = lower_halves(x, factor), middle = lower_halves(x >> 32, factor) + (lowest >> 32);
  const Eight other = lower_halves(x, factor >> 32) + (middle & half);
  return {lower_halves(x >> 32, factor >> 32) + (middle >> 32) + (other >> 32),
          other << 32 | (lowest & half)};
}

// Block 0 of sixteen lanes, as [word][lane]. Random123 has no vector form of this generator.
[[gnu::target("avx512f"), gnu::flatten]] void first_blocks(const detail::Bunch& bunch, int first,
                                                           std::uint64_t (&words)[4][16]) {
  Eight counters[2][4];
#pragma GCC unroll 2
  for (int h = 0; h < 2; ++h) {
    const auto* steps = reinterpret_cast<const __m256i*>(&bunch.step[first + 8 * h]);
    counters[h][0] = Eight(_mm512_loadu_si512(&bunch.id[first + 8 * h])) + bunch.first_trajectory;
    counters[h][1] = Eight(_mm512_cvtepu32_epi64(_mm256_loadu_si256(steps)));
    counters[h][2] = counters[h][3] = Eight{};
  }
#pragma GCC unroll 10
  for (std::uint64_t round = 0; round < 10; ++round) {
#pragma GCC unroll 2
    for (Eight(&c)[4] : counters) {
      const Product a = product(c[0], PHILOX_M4x64_0),
                    b = round == 0 ? Product{} : product(c[2], PHILOX_M4x64_1);
      c[0] = b.high ^ c[1] ^ (bunch.seed + round * PHILOX_W64_0), c[1] = b.low;
      c[2] = a.high ^ c[3] ^ (round * PHILOX_W64_1), c[3] = a.low;
    }
  }
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i) _mm512_storeu_si512(&words[i % 4][i / 4 * 8], __m512i(counters[i / 4][i % 4]));
}

}  // namespace

[[gnu::always_inline]] inline void Random::make_words() {
  const auto block = r123::Philox4x64()({{who_, when_, made_ / 4, 0}}, {{seed_, 0}});
  words_ = {block[0], block[1], block[2], block[3]};
  made_ += 4;
}

[[gnu::noinline, gnu::flatten]] void detail::Bunch::make_randoms() {
  const auto begin = [this, key = seed, first = first_trajectory](int i) -> Random& {
    return *new (&randoms[i]) Random(key, first + id[i], step[i]);
  };
  int i = 0;
  while (size - i > 8 && __builtin_cpu_supports("avx512f")) {
    alignas(64) std::uint64_t words[4][16];
    first_blocks(*this, i, words);
    for (int lane = 0; lane < 16; ++lane, ++i) {
      const std::array block = {words[0][lane], words[1][lane], words[2][lane], words[3][lane]};
      Random& random = begin(i);
      random.words_ = block;
      random.made_ = 4;
    }
  }
  for (; i < size; ++i) begin(i).make_words();
  has_randoms = true;
}

[[gnu::noinline]] void Random::refill() {
  if (bunch_)
    *this = bunch_->random(static_cast<int>(lane_));
  else
    make_words();
}

// Boost's ziggurat takes 97 numbers in 100 from one word, in this way. Called for those, it is twice as slow.
double Random::normal() {
  // Every call is the last thing done, so that the common case saves no registers.
  const auto after_refill = [](Random & random) __attribute__((noinline)) {
    random.refill();
    return random.normal();
  };
  if (drawn_ == made_) return after_refill(*this);
  const std::uint64_t word = words_[drawn_ % 4], layer = word >> 1 & 127;
  const double* const widths = boost::random::detail::normal_table<double>::table_x;
  const double x = static_cast<double>(word >> 8 & ~std::uint64_t{8}) * 0x1p-56 * widths[layer];
  if (!(x > 0 && x < widths[layer + 1])) return normal_slowly();
  ++drawn_;
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(x) | ~word << 63);
}

[[gnu::noinline]] double Random::normal_slowly() {
  struct Source {
    using result_type = std::uint64_t;
    static constexpr result_type min() { return 0; }
    static constexpr result_type max() { return ~result_type{0}; }
    result_type operator()() { return random.bits(); }
    Random& random;
  } source{*this};
  return boost::random::normal_distribution<double>()(source);
}

}  // namespace tidewright
