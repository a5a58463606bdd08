// Each pass against a plain loop, for every instruction set and every length of the last register.
#include "dataset/numbers.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <random>

#include "base/bytes.hpp"

namespace tidewright::dataset {
namespace {

class Numbers : public testing::TestWithParam<InstructionSet> {
 protected:
  static constexpr std::size_t count_max = 150;

  void SetUp() override {
    if (GetParam() > best_instruction_set()) GTEST_SKIP() << "this processor lacks the instructions";
  }
  Bytes noise(std::size_t size) {
    Bytes bytes(size);
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random_());
    return bytes;
  }
  static bool have_same_bits(const std::vector<float>& a, const std::vector<float>& b) {
    return std::ranges::equal(std::as_bytes(std::span(a)), std::as_bytes(std::span(b)));
  }

  std::mt19937 random_{1};
};

TEST_P(Numbers, BytesAreSwappedAndUnshuffled) {
  for (const std::size_t size : {1, 2, 4, 8})
    for (std::size_t count = 0; count < count_max; ++count) {
      const std::size_t plane = count + 3;
      const Bytes stored = noise(plane * size);
      Bytes swapped = stored, gathered = stored, wanted_swapped = stored, wanted_gathered = stored;
      for (std::size_t i = 0; i < count * size; ++i) {
        wanted_swapped[1 + i] = stored[1 + (i ^ (size - 1))];
        wanted_gathered[1 + i] = stored[i % size * plane + i / size];
      }
      swap_bytes(&swapped[1], size, count, GetParam());
      unshuffle(stored.data(), plane, size, count, &gathered[1], GetParam());
      ASSERT_EQ(swapped, wanted_swapped);
      ASSERT_EQ(gathered, wanted_gathered);
    }
}

template <class Stored>
float unpacked(const Unpacking& rule, Stored stored) {
  using Wide = std::conditional_t<sizeof(Stored) <= 2 || std::is_same_v<Stored, float>, float, double>;
  const auto value = static_cast<Wide>(stored);
  const auto is_it = [&](double mark) {
    return value == Wide(mark) || (rule.marks_are_floats && float(value) == float(mark));
  };
  if (!(value >= Wide(rule.least) && value <= Wide(rule.most) && std::abs(value) <= FLT_MAX) ||
      std::ranges::any_of(rule.marks, is_it))
    return NAN;
  return static_cast<float>(rule.scale == 1 && rule.offset == 0 ? value : value * rule.scale + rule.offset);
}

TEST_P(Numbers, EveryTypeIsUnpackedFromTheEndOfItsOwnRoom) {
  for (const Type type : {Type::i8, Type::u8, Type::i16, Type::u16, Type::i32, Type::u32, Type::i64,
                          Type::u64, Type::f32, Type::f64})
    for (std::size_t count = 1; count < count_max; ++count)
      with_type(type, [&]<class Stored>(Stored) {
        const Bytes raw = noise(count * sizeof(Stored));
        const auto stored = [&](std::size_t i) { return load<Stored>(&raw[i * sizeof(Stored)]); };
        const auto any = [&] { return static_cast<double>(stored(random_() % count)); };
        const std::vector marks{any(), any() * (1 + 1e-12), any()};
        Unpacking rule{
            -INFINITY, INFINITY, std::span(marks).first(count % 4), type == Type::f64 && count % 3 == 0,
            1,         0};
        if (const auto [least, most] = std::minmax({any(), any()}); count % 5 < 2 && least <= most)
          rule.least = least, rule.most = most;
        if (count % 7 < 4) rule.scale = 0.0123, rule.offset = -7.7;
        std::vector<float> wanted(count + 1), values(count + 1);
        for (std::size_t i = 0; i < count; ++i) wanted[i] = unpacked(rule, stored(i));
        const std::byte* from = raw.data();
        if (sizeof(Stored) <= sizeof(float))
          from = std::copy_backward(raw.begin(), raw.end(), reinterpret_cast<std::byte*>(&values[count]));
        unpack(rule, type, from, count, values.data(), GetParam());
        EXPECT_TRUE(have_same_bits(values, wanted)) << int(type) << ", " << count;
      });
}

TEST_P(Numbers, GribsNumbersAreScaled) {
  constexpr GribScale scale{-31.7, 0x1p-9, 0.1};
  for (std::size_t count = 1; count < count_max; ++count) {
    const Bytes raw = noise(2 * count);
    std::vector<float> wanted(count), of_pairs(count), in_place(count);
    for (std::size_t i = 0; i < count; ++i) {
      const int packed = __builtin_bswap16(load<std::uint16_t>(&raw[2 * i]));
      wanted[i] = static_cast<float>((packed * scale.binary + scale.reference) * scale.decimal);
      in_place[i] = std::bit_cast<float>(packed);
    }
    scale_big_endian_pairs(scale, raw.data(), of_pairs, GetParam());
    scale_in_place(scale, in_place, GetParam());
    ASSERT_TRUE(have_same_bits(of_pairs, wanted) && have_same_bits(in_place, wanted)) << count;
  }
}

TEST_P(Numbers, TheLargestMagnitudeIsFoundAnywhereAmongNaNs) {
  for (const float others : {NAN, 3.0F})
    for (std::size_t place = 0; place < count_max; ++place) {
      std::vector<float> values(count_max, others);
      values[place] = -5;
      ASSERT_EQ(largest_magnitude(values, GetParam()), 5);
    }
  EXPECT_EQ(largest_magnitude(std::vector(count_max, NAN), GetParam()), 0);
}

INSTANTIATE_TEST_SUITE_P(Sets, Numbers,
                         testing::Values(InstructionSet::plain, InstructionSet::avx2,
                                         InstructionSet::avx512));

}  // namespace
}  // namespace tidewright::dataset
