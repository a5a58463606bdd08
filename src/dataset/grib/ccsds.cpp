#include "dataset/grib/ccsds.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "dataset/grib/bits.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr std::uint64_t block_samples_max = 64, segment_blocks = 64, interval_blocks_max = 4096;
constexpr std::uint64_t rest_of_segment = 5;  // as a number of zero blocks
constexpr std::uint64_t pair_code_max = 90;   // libaec decodes no more

// A block's numbers, before the predictor is undone. They are wide, so that those of a flawed block show.
using Numbers = std::span<std::uint64_t>;

// Each is so many zeros, and a one. This is the standard's fundamental sequence.
[[gnu::always_inline]] inline void take_unary(Bits& bits, Numbers numbers) {
  std::uint64_t zeros = 0;
  for (auto next = numbers.begin(); next != numbers.end() && !bits.has_overrun();) {
    std::uint64_t word = bits.peek();
    if (word == 0) {
      zeros += Bits::width_max;
      bits.skip(Bits::width_max);
    }
    for (; word != 0 && next != numbers.end(); zeros = 0) {
      const int leading = std::countl_zero(word);
      *next++ = zeros + leading;
      bits.skip(leading + 1);
      word = word << 1 << leading;
    }
  }
}

[[gnu::always_inline]] inline void append_low_bits(Bits& bits, std::uint64_t width, Numbers numbers) {
  constexpr std::size_t at_once = 4;
  for (; numbers.size() >= at_once && at_once * width <= Bits::width_max;
       numbers = numbers.subspan(at_once)) {
    const std::uint64_t word = bits.take(at_once * width), mask = (std::uint64_t{1} << width) - 1;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < at_once; ++i)
      numbers[i] = numbers[i] << width | (word >> (at_once - 1 - i) * width & mask);
  }
  for (std::uint64_t& number : numbers) number = number << width | bits.take(width);
}

// The second extension: one code stands for two numbers, counted along the diagonals of their table.
[[gnu::always_inline]] inline bool take_pairs(Bits& bits, Numbers numbers) {
  for (std::size_t i = 0; i < numbers.size(); i += 2) {
    std::uint64_t code = 0, sum = 0;
    take_unary(bits, {&code, 1});
    if (code > pair_code_max) return false;
    while (code > sum) code -= ++sum;
    numbers[i] = sum - code;
    numbers[i + 1] = code;
  }
  return true;
}

// Small numbers are steps up and down in turn, for as long as both stay within 0 and `most`.
[[gnu::always_inline]] inline std::uint64_t after(std::uint64_t last, std::uint64_t number,
                                                  std::uint64_t most) {
  const std::uint64_t step = (number + 1) / 2;
  if (step <= last && step <= most - last) [[likely]]
    return last + (number / 2 ^ -(number % 2));
  return last <= most / 2 ? number : most - number;
}

[[gnu::always_inline]] inline bool decode(Bits bits, CcsdsOptions options, std::span<std::uint32_t> to) {
  const auto [sample_bits, block_samples, interval_blocks, has_predictor] = options;
  const std::uint64_t id_bits = sample_bits > 16 ? 5 : sample_bits > 8 ? 4 : 3;
  const std::uint64_t uncompressed = (1U << id_bits) - 1, most = (std::uint64_t{1} << sample_bits) - 1;
  std::array<std::uint64_t, block_samples_max> room{};
  const Numbers numbers = std::span(room).first(block_samples);
  std::uint64_t last = 0, all_bits = 0;
  for (std::uint64_t block = 0, blocks = 1; !to.empty();
       block = block + blocks < interval_blocks ? block + blocks : 0) {
    const std::uint64_t id = bits.take(id_bits);
    const bool has_pairs = id == 0 && bits.take(1) == 1, has_reference = has_predictor && block == 0;
    if (has_reference) last = bits.take(sample_bits);
    const Numbers coded = numbers.subspan(has_reference ? 1 : 0);
    blocks = 1;
    if (has_pairs) {
      if (!take_pairs(bits, numbers)) return false;
    } else if (id == 0) {
      take_unary(bits, {&blocks, 1});
      if (++blocks == rest_of_segment)
        blocks = std::min(interval_blocks - block, segment_blocks - block % segment_blocks);
      else if (blocks > rest_of_segment)
        --blocks;
      if (blocks > interval_blocks - block || bits.has_overrun()) return false;
      const std::size_t count = std::min(blocks * block_samples, to.size());
      std::fill_n(to.begin(), count, has_predictor ? last : 0);
      to = to.subspan(count);
      continue;
    } else if (id == uncompressed) {
      std::ranges::fill(coded, 0);
      append_low_bits(bits, sample_bits, coded);
    } else {
      take_unary(bits, coded);
      append_low_bits(bits, id - 1, coded);
    }
    if (has_reference) numbers[0] = 0;
    const std::size_t count = std::min(block_samples, to.size());
    for (std::size_t i = 0; i < count; ++i) {
      all_bits |= numbers[i];
      to[i] = static_cast<std::uint32_t>(last = has_predictor ? after(last, numbers[i], most) : numbers[i]);
    }
    to = to.subspan(count);
  }
  return all_bits <= most && !bits.has_overrun();
}

// Every processor with the first has the second. With target_clones, clang 19 leaves out constructors.
[[gnu::target("bmi2,lzcnt")]] bool decode_with_bmi2(Bits bits, CcsdsOptions options,
                                                    std::span<std::uint32_t> to) {
  return decode(bits, options, to);
}

}  // namespace

bool decode_ccsds(ByteView data, const CcsdsOptions& options, std::span<std::uint32_t> to) {
  return options.sample_bits >= 1 && options.sample_bits <= 32 &&
         std::has_single_bit(options.block_samples) && options.block_samples >= 8 &&
         options.block_samples <= block_samples_max && options.interval_blocks >= 1 &&
         options.interval_blocks <= interval_blocks_max &&
         (__builtin_cpu_supports("bmi2") ? decode_with_bmi2(Bits(data), options, to)
                                         : decode(Bits(data), options, to));
}

}  // namespace tidewright::dataset::grib
