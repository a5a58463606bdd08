#include "supply/brick_cache.hpp"

#include <gtest/gtest.h>

#include "base/bytes.hpp"

namespace tidewright::supply {
namespace {

struct FourBricks : testing::Test {
  void open(bool backward) { cache.open(1, 1024, backward, 0); }
  std::shared_ptr<Slot> claim(std::uint32_t snapshot) { return cache.claim(1, {0, snapshot, 0}); }
  bool holds(std::uint32_t snapshot) const { return cache.contains(1, {0, snapshot, 0}); }

  BrickCache cache{4096};
};

TEST(BrickCache, LeavesRoomToHomesOnlyIfItIsLarge) {
  const auto capacity_mib = [](std::size_t memory_mib, std::size_t homes_mib) {
    BrickCache cache(memory_mib * MiB);
    cache.open(1, 1024, false, 0, homes_mib * MiB);
    return cache.capacity_bytes() / MiB;
  };
  EXPECT_EQ(capacity_mib(64, 50), 64U);
  EXPECT_EQ(capacity_mib(600, 50), 550U);
  EXPECT_EQ(capacity_mib(600, 5000), 200U);
}

TEST_F(FourBricks, WhatIsBehindTheFrontierGoesBeforeWhatIsLeastUsed) {
  open(true);
  for (const std::uint32_t snapshot : {5, 6, 7, 8}) claim(snapshot);
  cache.set_frontier(1, 0, 7);
  claim(4);
  EXPECT_FALSE(holds(8));
  claim(3);
  EXPECT_FALSE(holds(5));
  EXPECT_TRUE(holds(6) && holds(7));
}

TEST_F(FourBricks, RoomFarBehindTheFrontierIsUsedAgainUntilTracingIsSeenToGoBack) {
  open(false);
  const auto trace = [&] {
    for (const std::uint32_t snapshot : {0, 1, 2, 3}) {
      cache.set_frontier(1, 0, snapshot);
      claim(snapshot);
    }
  };
  trace();
  EXPECT_FALSE(holds(0) || holds(1));
  EXPECT_TRUE(holds(2));
  trace();
  EXPECT_TRUE(holds(0) && holds(1) && holds(2) && holds(3));
}

TEST_F(FourBricks, BricksInUseKeepTheirRoomEvenIfTheCacheMustOverflow) {
  open(false);
  std::vector<std::shared_ptr<Slot>> held;
  for (std::uint32_t snapshot = 0; snapshot < 6; ++snapshot) {
    held.push_back(claim(snapshot));
    std::fill_n(held.back()->values.get(), 256, static_cast<float>(snapshot));
  }
  for (std::uint32_t snapshot = 0; snapshot < 6; ++snapshot)
    EXPECT_EQ(held[snapshot]->values.get()[255], snapshot);
  EXPECT_TRUE(holds(0));
  EXPECT_FALSE(holds(5));
}

TEST_F(FourBricks, ThereIsRoomAheadAgainWhenTheFrontierMoves) {
  open(false);
  for (const std::uint32_t snapshot : {0, 1, 2, 3}) claim(snapshot);
  EXPECT_FALSE(cache.has_room_ahead());
  cache.set_frontier(1, 0, 2);
  EXPECT_TRUE(cache.has_room_ahead());
  cache.set_frontier(1, 0, 0);
  EXPECT_FALSE(cache.has_room_ahead());
}

}  // namespace
}  // namespace tidewright::supply
