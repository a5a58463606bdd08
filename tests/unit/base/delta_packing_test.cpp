#include "base/delta_packing.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidewright {
namespace {

// Each word differs from the item before by a number of 0 to 32 bits, of either sign.
Bytes wandering_items(std::size_t count, std::size_t item_bytes, std::mt19937_64& random) {
  std::vector<std::uint32_t> words(item_bytes / 4 + 1), shifts(words.size());
  Bytes items;
  for (std::size_t i = 0; i < count; ++i) {
    for (std::size_t word = 0; word < words.size(); ++word) {
      if (i % 70 == 0) shifts[word] = random() % 40;
      const auto change = static_cast<std::uint32_t>(random() >> 32 >> shifts[word]);
      words[word] += random() % 2 == 0 ? change : -change;
    }
    append(items, std::as_bytes(std::span(words)).first(item_bytes));
  }
  return items;
}

TEST(DeltaPacking, RunsOfAnyItemsAndWhatLiesBetweenThemComeBackExactly) {
  std::mt19937_64 random(1);
  for (std::size_t item_bytes = 1; item_bytes <= 300; ++item_bytes) {
    Bytes whole;
    std::vector<std::pair<std::size_t, std::size_t>> runs;
    for (const std::size_t count : {0, 1, 2, 4, 9, 33, 700, 3, 34}) {
      append(whole, wandering_items(random() % 600, 1, random));
      runs.emplace_back(whole.size(), count * item_bytes);
      append(whole, wandering_items(count, item_bytes, random));
    }
    runs.emplace_back(whole.size(),
                      whole.size() / item_bytes * item_bytes);  // of zeros, so that packing pays
    whole.resize(whole.size() + runs.back().second);

    Bytes room(whole.size()), back(whole.size());
    DeltaPacker packer(whole, room.data());
    for (const auto& [at, size] : runs) {
      const std::size_t part_bytes = 1 + random() % 40;
      packer.pack(ByteView(whole).subspan(at, size), item_bytes,
                  {random() % (item_bytes / part_bytes + 1), part_bytes});
    }
    std::ranges::fill(back, std::byte{0xa5});
    ASSERT_TRUE(unpack_deltas(packer.finish().value(), back)) << item_bytes;
    ASSERT_EQ(back, whole) << item_bytes;
  }
}

TEST(DeltaPacking, AWordTakesOnlyTheBitsInWhichItDiffersFromTheItemOrThePartBefore) {
  std::mt19937 random(4);
  std::vector<std::uint32_t> words;
  for (int item = 0; item < 1000; ++item) {
    std::uint32_t walker = random();
    for (std::uint32_t part = 0; part < 10; ++part)
      words.insert(words.end(), {walker += random() % 8, part * 0x9e3779b9, 7, 0});
  }
  const ByteView whole = std::as_bytes(std::span(words));
  Bytes room(whole.size()), back(whole.size());
  DeltaPacker packer(whole, room.data());
  packer.pack(whole, 160, {10, 16});
  const ByteView bytes = packer.finish().value();
  EXPECT_LT(bytes.size(), 1000 * (32 + 9 * 4) / 8 * 1.2);
  ASSERT_TRUE(unpack_deltas(bytes, back));
  EXPECT_TRUE(std::ranges::equal(back, whole));
}

TEST(DeltaPacking, ADoubleTakesOnlyTheBitsThatItsFloatLacks) {
  std::mt19937_64 random(6);
  Bytes whole;
  for (int item = 0; item < 1000; ++item) {
    std::array<double, 3> position{};
    for (double& x : position)
      append(whole, bytes_of(float(x = std::normal_distribution(0.0, 100.0)(random))));
    append(whole, bytes_of(position));
  }
  Bytes room(whole.size()), back(whole.size());
  DeltaPacker packer(whole, room.data());
  packer.pack(whole, 36, {1, 12});
  const ByteView bytes = packer.finish().value();
  EXPECT_LT(bytes.size(), 1000 * 24.5);
  ASSERT_TRUE(unpack_deltas(bytes, back));
  EXPECT_EQ(back, whole);
}

TEST(DeltaPacking, LongRunsAndGapsComeBackExactlyAndWithinTheBound) {
  std::mt19937_64 random(5);
  for (const std::size_t gap : {0, 65'535, 140'000}) {
    Bytes whole = wandering_items(gap, 1, random);
    whole.resize(gap + 140'000 * 16, std::byte{9});
    Bytes room(whole.size()), back(whole.size());
    DeltaPacker packer(whole, room.data());
    packer.pack(ByteView(whole).subspan(gap), 16);
    const ByteView bytes = packer.finish().value();
    EXPECT_LE(whole.size(), unpacked_bytes_max(bytes));
    ASSERT_TRUE(unpack_deltas(bytes, back));
    EXPECT_TRUE(back == whole) << gap;
  }
}

TEST(DeltaPacking, NoiseIsLeftAsItIsAndStaysInItsRoom) {
  std::mt19937_64 random(2);
  Bytes noise(100'000);
  for (std::byte& byte : noise) byte = static_cast<std::byte>(random());
  for (const std::size_t run_bytes : {32, 160, 100'000}) {
    const std::size_t room_bytes = noise.size();
    Bytes room(2 * room_bytes);
    DeltaPacker packer(noise, room.data());
    for (std::size_t at = 0; at < noise.size(); at += run_bytes)
      packer.pack(ByteView(noise).subspan(at, run_bytes), 16);
    EXPECT_FALSE(packer.finish());
    EXPECT_EQ(Bytes(room.begin() + room_bytes, room.end()), Bytes(room_bytes));
  }
}

TEST(DeltaPacking, DamageNeverWritesOutsideTheWhole) {
  std::mt19937_64 random(3);
  const Bytes items = wandering_items(100, 20, random);
  Bytes sound(items.size());
  DeltaPacker packer(items, sound.data());
  packer.pack(ByteView(items).first(800), 40, {2, 12});
  packer.pack(ByteView(items).subspan(800), 20);
  sound.resize(packer.finish().value().size());
  Bytes back(items.size() + 64);
  const std::span whole = std::span(back).subspan(32, items.size());
  for (std::size_t size = 0; size < sound.size(); ++size)
    EXPECT_FALSE(unpack_deltas(Bytes(sound.begin(), sound.begin() + size), whole)) << size;
  EXPECT_FALSE(unpack_deltas(sound, whole.first(whole.size() - 1)));
  for (int round = 0; round < 20'000; ++round) {
    Bytes damaged = sound;
    damaged[random() % (round % 2 == 0 ? 16 : damaged.size())] = static_cast<std::byte>(random());
    unpack_deltas(damaged, whole);
  }
  EXPECT_EQ(Bytes(back.begin(), back.begin() + 32), Bytes(32));
  EXPECT_EQ(Bytes(back.end() - 32, back.end()), Bytes(32));
}

}  // namespace
}  // namespace tidewright
