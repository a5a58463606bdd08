// Our own unpacking must give ecCodes's bits, or leave the message to it.
#include <gtest/gtest.h>
#include <libaec.h>

#include <random>

#include "dataset/grib/eccodes_tasks.hpp"
#include "dataset/grib/octets.hpp"
#include "dataset/grib/unpack.hpp"
#include "dataset/helper.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr std::uint64_t columns = 37, rows = 41, points = columns * rows;

struct BitWriter {
  void put(std::uint64_t value, std::uint64_t bits) {
    for (; bits-- > 0; ++at) {
      if (at % 8 == 0) bytes.emplace_back();
      bytes.back() |= static_cast<std::byte>((value >> bits & 1) << (7 - at % 8));
    }
  }
  void pad() { at = 0; }

  Bytes bytes;
  std::uint64_t at = 0;
};

// Zeros, but for numbers at {offset, size, value}.
Bytes octets(std::size_t size, std::initializer_list<std::array<std::uint64_t, 3>> numbers,
             ByteView tail = {}) {
  Bytes bytes(size);
  for (const auto& [offset, width, value] : numbers) put_number(bytes, offset, width, value);
  append(bytes, tail);
  return bytes;
}

struct GribUnpack : testing::Test {
  std::uint64_t between(std::uint64_t low, std::uint64_t high) { return low + random() % (high - low + 1); }
  std::uint64_t of_bits(std::uint64_t bits) { return random() % (std::uint64_t{1} << bits); }
  std::uint64_t exponent(std::uint64_t most) { return between(0, most) | of_bits(1) << 15; }
  std::uint64_t some_width() { return of_bits(1) != 0 ? 16 : between(1, 32); }
  Bytes simple_data(std::uint64_t bits) {
    BitWriter data;
    for (std::uint64_t i = 0; i < points; ++i) data.put(of_bits(bits), bits);
    return data.bytes;
  }

  Bytes edition_1() {
    const std::uint64_t bits = some_width();
    const Bytes data = simple_data(bits);
    Bytes all = octets(8, {{0, 4, 0x47524942}, {4, 3, 8 + 28 + 32 + 11 + data.size() + 4}, {7, 1, 1}});
    append(all, octets(28, {{0, 3, 28},
                            {3, 1, 128},
                            {4, 1, 98},
                            {6, 1, 255},
                            {7, 1, 0x80},
                            {8, 1, 131},
                            {9, 1, 100},
                            {12, 3, 0x010101},
                            {17, 1, 1},
                            {24, 1, 21},
                            {26, 2, exponent(9)}}));
    append(all, octets(32, {{0, 3, 32}, {4, 1, 255}, {6, 2, columns}, {8, 2, rows}}));
    append(all, octets(11,
                       {{0, 3, 11 + data.size()},
                        {3, 1, 8 * data.size() - points * bits},
                        {4, 2, exponent(30)},
                        {6, 1, between(55, 70) | of_bits(1) << 7},
                        {7, 3, of_bits(24)},
                        {10, 1, bits}},
                       data));
    append(all, octets(4, {{0, 4, 0x37373737}}));
    return all;
  }

  // `how` is section 5, with only what is its template's own.
  Bytes edition_2(std::uint64_t packing, std::uint64_t bits, Bytes how, ByteView data) {
    const std::uint64_t reference =
        of_bits(3) == 0 ? 0 : of_bits(1) << 31 | between(100, 150) << 23 | of_bits(23);
    std::ranges::copy(octets(20, {{0, 4, how.size()},
                                  {4, 1, 5},
                                  {5, 4, points},
                                  {9, 2, packing},
                                  {11, 4, reference},
                                  {15, 2, exponent(of_bits(3) == 0 ? 150 : 30)},
                                  {17, 2, exponent(9)},
                                  {19, 1, bits}}),
                      how.begin());
    Bytes all = octets(16, {{0, 4, 0x47524942}, {7, 1, 2}});
    append(all, octets(21, {{0, 4, 21}, {4, 1, 1}, {5, 2, 7}, {9, 1, 4}, {12, 4, 0x07e4'01'01}}));
    append(all, octets(72, {{0, 4, 72}, {4, 1, 3}, {6, 4, points}, {30, 4, columns}, {34, 4, rows}}));
    append(all, octets(34, {{0, 4, 34}, {4, 1, 4}, {17, 1, 1}, {22, 1, 1}, {28, 1, 255}}));
    append(all, how);
    append(all, octets(6, {{0, 4, 6}, {4, 1, 6}, {5, 1, 255}}));
    append(all, octets(5, {{0, 4, 5 + data.size()}, {4, 1, 7}}, data));
    append(all, octets(4, {{0, 4, 0x37373737}}));
    put_number(all, 8, 8, all.size());
    return all;
  }

  Bytes simple() {
    const std::uint64_t bits = some_width();
    return edition_2(0, bits, Bytes(21), simple_data(bits));
  }

  Bytes ccsds() {
    const std::uint64_t bits = some_width();
    BitWriter plain;
    // Stretches that are flat, nearly so or rough, and near either end of the range, each have their own
    // code.
    for (std::uint64_t i = 0; i < points;) {
      const std::uint64_t base = std::array{of_bits(bits), 0UL, (1UL << bits) - 1}[between(0, 2)];
      const std::uint64_t rough_bits = std::array{between(0, bits), 0UL, 1UL}[between(0, 2)];
      const std::uint64_t rarity = between(0, 3), end = std::min(i + between(1, points), points);
      for (; i < end; ++i)
        plain.put(base ^ (of_bits(rarity) == 0 ? of_bits(rough_bits) : 0), (bits + 7) / 8 * 8);
    }
    Bytes data(8 * points);
    aec_stream stream{};
    stream.next_in = reinterpret_cast<const unsigned char*>(plain.bytes.data());
    stream.avail_in = plain.bytes.size();
    stream.next_out = reinterpret_cast<unsigned char*>(data.data());
    stream.avail_out = data.size();
    stream.bits_per_sample = bits;
    stream.block_size = 8 << of_bits(2);
    stream.rsi = between(1, 128);
    stream.flags = AEC_DATA_3BYTE | AEC_DATA_MSB | of_bits(1) * AEC_DATA_PREPROCESS;
    EXPECT_EQ(aec_buffer_encode(&stream), AEC_OK);
    data.resize(stream.total_out);
    return edition_2(
        42, bits, octets(25, {{21, 1, stream.flags}, {22, 1, stream.block_size}, {23, 2, stream.rsi}}), data);
  }

  Bytes complex() {
    const std::uint64_t bits = between(1, 20), order = between(0, 2), first_bytes = between(1, 4);
    const std::uint64_t width_min = of_bits(2), width_bits = between(0, 4);
    const std::uint64_t length_min = between(1, 9), length_unit = between(1, 3), length_bits = between(0, 4);
    std::vector<std::array<std::uint64_t, 3>>
        groups;  // the width and the length as stored, and the true length
    for (std::uint64_t left = points; left > 0; left -= groups.back()[2]) {
      const std::uint64_t stored = of_bits(length_bits);
      groups.push_back({of_bits(width_bits), stored, std::min(length_min + length_unit * stored, left)});
    }
    BitWriter data;
    for (std::uint64_t n = 0; order > 0 && n <= order; ++n) data.put(random(), 8 * first_bytes);
    for (std::size_t n = 0; n < groups.size(); ++n) data.put(random(), bits);
    data.pad();
    for (const auto& group : groups) data.put(group[0], width_bits);
    data.pad();
    for (const auto& group : groups) data.put(group[1], length_bits);
    data.pad();
    for (const auto& group : groups)
      for (std::uint64_t n = 0; n < group[2]; ++n) data.put(random(), width_min + group[0]);
    Bytes how = octets(49, {{21, 1, 1},
                            {31, 4, groups.size()},
                            {35, 1, width_min},
                            {36, 1, width_bits},
                            {37, 4, length_min},
                            {41, 1, length_unit},
                            {42, 4, groups.back()[2]},
                            {46, 1, length_bits},
                            {47, 1, order},
                            {48, 1, first_bytes}});
    how.resize(order > 0 ? 49 : 47);
    return edition_2(order > 0 ? 3 : 2, bits, how, data.bytes);
  }

  std::vector<Bytes> one_of_each() { return {edition_1(), simple(), ccsds(), complex()}; }

  std::mt19937_64 random{1};
};

std::optional<Bytes> unpack_usual(ByteView message, std::size_t count) {
  Bytes floats(count * sizeof(float));
  if (!grib::unpack_usual(message, {reinterpret_cast<float*>(floats.data()), count})) return std::nullopt;
  return floats;
}

testing::AssertionResult is_as_eccodes_has_it(ByteView message, const Bytes& ours) {
  const Result<Bytes> theirs = helper::run(decode_field, message, "a.grib");
  if (!theirs) return testing::AssertionFailure() << theirs.error().message;
  return testing::AssertionResult(*theirs == ours);
}

TEST_F(GribUnpack, UsualPackingsHaveTheBitsThatEccodesGives) {
  for (int round = 0; round < 500; ++round)
    for (int kind = 0; const Bytes& message : one_of_each()) {
      SCOPED_TRACE(testing::Message() << "round " << round << ", kind " << kind++);
      const std::optional<Bytes> ours = unpack_usual(message, points);
      ASSERT_TRUE(ours);
      ASSERT_TRUE(is_as_eccodes_has_it(message, *ours));
    }
}

TEST_F(GribUnpack, ShortDataAndOtherGridsAreLeftToEccodes) {
  for (int round = 0; round < 20; ++round) {
    for (Bytes message : one_of_each()) {
      EXPECT_FALSE(unpack_usual(message, points + 16));
      for (message.pop_back(); !message.empty(); message.pop_back())
        ASSERT_FALSE(unpack_usual(message, points));
    }
    EXPECT_FALSE(unpack_usual(edition_2(0, 16, Bytes(21), simple_data(15)), points));
  }
}

// The sanitizers watch this one.
TEST_F(GribUnpack, ADamagedMessageGivesAllItsValuesOrNone) {
  for (int round = 0; round < 3000; ++round)
    for (Bytes message : one_of_each()) {
      const std::size_t last =
          round % 2 == 0 ? message.size() - 1 : std::min<std::size_t>(message.size() - 1, 220);
      for (int hits = 0; hits < 2; ++hits) message[between(0, last)] = static_cast<std::byte>(random());
      const std::optional<Bytes> ours = unpack_usual(message, points);
      ASSERT_TRUE(!ours || ours->size() == points * sizeof(float));
    }
}

}  // namespace
}  // namespace tidewright::dataset::grib
