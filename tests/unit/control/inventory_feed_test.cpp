#include "control/inventory_feed.hpp"

#include <gtest/gtest.h>

namespace tidewright::control {
namespace {

using Holdings = std::vector<store::Holding>;
constexpr InventoryDelta::Key key{1, 0};

Holdings until(std::uint32_t end_leg, bool synced = true) {
  return {{.job = 1, .end_leg = end_leg, .synced = synced}};
}

std::optional<Holdings> told(const InventoryFeed& feed) {
  std::optional<Holdings> found;
  feed.delta().for_each_shard([&](auto its, const Holdings& holdings) {
    if (its == key) found = holdings;
  });
  return found;
}

TEST(InventoryFeed, AFirstLegWaitsForItsTurnAndIsNeverToldIfItIsLostMeanwhile) {
  InventoryFeed feed;
  feed.update_at_leisure(key, until(1));
  EXPECT_EQ(told(feed), std::nullopt);
  feed.update_at_leisure(key, {});
  feed.release([](auto) { return true; });
  EXPECT_EQ(told(feed), std::nullopt);
}

InventoryFeed feed_with_untold_growth() {
  InventoryFeed feed;
  feed.update_at_leisure(key, until(2));
  feed.release([](auto) { return true; });
  EXPECT_EQ(told(feed), until(2));
  feed.acknowledge(feed.delta().next);
  feed.update_at_leisure(key, until(5));
  return feed;
}

TEST(InventoryFeed, GrowthWaitsForItsTurn) {
  InventoryFeed feed = feed_with_untold_growth();
  feed.release([](auto) { return false; });
  EXPECT_TRUE(feed.delta().shards.empty());
  feed.release([](auto) { return true; });
  EXPECT_EQ(told(feed), until(5));
}

TEST(InventoryFeed, ALossIsToldAtOnceAndOlderGrowthDoesNotUndoIt) {
  for (const Holdings& left : {until(1), until(5, false), Holdings()}) {
    InventoryFeed feed = feed_with_untold_growth();
    feed.update_at_leisure(key, left);
    EXPECT_EQ(told(feed), left);
    feed.release([](auto) { return true; });
    EXPECT_EQ(told(feed), left);
  }
}

}  // namespace
}  // namespace tidewright::control
