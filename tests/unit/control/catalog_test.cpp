#include "control/coordinator/catalog.hpp"

#include <gtest/gtest.h>

#include "base/wire.hpp"
#include "control/inventory_feed.hpp"
#include "control/requests.hpp"
#include "platform/network.hpp"

namespace tidewright::control {
namespace {

using membership::Standing;

// One shard of ten legs, and four nodes on one host.
class CatalogTest : public testing::Test {
 protected:
  CatalogTest() {
    for (DiskId disk = 1; disk <= 4; ++disk)
      view.members.push_back({.disk = disk, .standing = Standing::present});
  }
  void hold(NodeId node, std::uint32_t first, std::uint32_t end, std::uint64_t variant = 0) {
    const store::Holding holding{1, 0, first, end, {.digest = {variant}, .steps = end}};
    catalog.replace(node, 0, {&holding, 1});
  }
  const Catalog::Cover& cover(bool several_hosts = false) {
    catalog.refresh(view, {.hosts = several_hosts ? 2U : 1U});
    return catalog.cover(0);
  }

  membership::View view;
  Catalog catalog{1, 10};
};

TEST_F(CatalogTest, FindsGapsAndSingleCopiesAmongOverlappingHoldings) {
  hold(0, 0, 4);
  hold(1, 0, 3);
  hold(2, 6, 10);
  EXPECT_EQ(cover().first_single, 3U);
  EXPECT_EQ(cover().first_missing, 4U);
  EXPECT_EQ(cover().legs_traced, 8U);
  EXPECT_EQ(cover().tally.steps, 10U);
  EXPECT_EQ(catalog.shortfall(), (Catalog::Shortfall{1, 1, 1}));
  hold(0, 0, 10);
  hold(3, 3, 6);
  EXPECT_EQ(cover().first_single, 10U);
  EXPECT_EQ(catalog.shortfall(), (Catalog::Shortfall{0, 0, 1}));
}

// Comparing each holding with every other takes minutes.
TEST_F(CatalogTest, AHundredThousandHolesInOneCopyTakeLittleWork) {
  constexpr std::uint32_t legs = 200'000;
  catalog = Catalog(1, legs);
  catalog.set_done();
  hold(0, 0, legs);
  std::vector<store::Holding> holdings;
  for (std::uint32_t leg = 0; leg < legs; leg += 2)
    holdings.push_back({1, 0, leg, leg + 1, {.steps = leg + 1}});
  const std::clock_t began = std::clock();
  catalog.replace(1, 0, holdings);
  EXPECT_EQ(cover().legs_short, legs / 2);
  const auto stretches = catalog.stretches(0, view, {});
  EXPECT_LT(std::clock() - began, 10 * CLOCKS_PER_SEC);
  ASSERT_EQ(stretches.size(), legs);
  EXPECT_EQ(stretches[legs - 2].holders, (std::vector<NodeId>{0, 1}));
  EXPECT_EQ(stretches[legs - 1].holders, (std::vector<NodeId>{0}));
}

TEST_F(CatalogTest, AnAbsentNodeCountsAgainWhenItReturnsButAForgottenOneDoesNot) {
  hold(0, 0, 10);
  hold(1, 0, 10);
  for (const Standing standing : {Standing::absent, Standing::slow}) {
    view.members[1].standing = standing;
    catalog.on_standing_change(1);
    EXPECT_EQ(cover().first_single, standing == Standing::absent ? 0U : 10U);
  }
  catalog.forget(1);
  EXPECT_EQ(cover().first_single, 0U);
}

TEST_F(CatalogTest, LocatesAMillionScatteredCopiesInPagesThatFitAFrame) {
  constexpr std::uint32_t shards = 4096, runs = 300;
  Catalog large(shards, 2 * runs);
  for (std::uint32_t shard = 0; shard < shards; ++shard) {
    std::vector<store::Holding> holdings;
    for (std::uint32_t run = 0; run < runs; ++run) holdings.push_back({1, shard, 2 * run, 2 * run + 1});
    large.replace(0, shard, holdings);
  }
  std::size_t copies = 0;
  for (std::optional<std::uint32_t> first = 0; first;) {
    const Locations page = large.locate(*first, shards, view);
    ASSERT_LT(wire::encode(page).size(), platform::frame_bytes_max / 2);
    copies += page.copies.size();
    first = page.more_from;
  }
  EXPECT_EQ(copies, shards * runs);
}

TEST_F(CatalogTest, OneDiskAtTwoAddressesIsOneCopy) {
  view.members[1].disk = view.members[0].disk;
  hold(0, 0, 10);
  hold(1, 0, 10);
  EXPECT_EQ(cover().first_single, 0U);
}

TEST_F(CatalogTest, TwoCopiesOnOneHostAreOneWhileAnotherHostLives) {
  view.members[3].host = "other";
  hold(0, 0, 10);
  hold(1, 0, 10);
  EXPECT_EQ(cover(true).first_single, 0U);
  hold(3, 0, 10);
  EXPECT_EQ(cover(true).first_single, 10U);
}

TEST_F(CatalogTest, NoticesDifferentTalliesForOneLegAndIgnoresImpossibleHoldings) {
  hold(0, 0, 5);
  hold(1, 0, 6, 1);
  hold(2, 0, 11);
  EXPECT_FALSE(catalog.conflict());
  EXPECT_FALSE(catalog.has_holdings(2));
  hold(0, 0, 6);
  EXPECT_EQ(catalog.conflict(), (std::pair{0U, 5U}));
}

TEST(InventoryFeed, RepeatsUntilAcknowledgedInPagesAndTellsOfLosses) {
  std::vector<store::Holding> inventory;
  for (std::uint32_t shard = 0; shard < 1500; ++shard) inventory.push_back({1, shard, 0, 1});
  InventoryFeed feed;
  feed.update(inventory);
  EXPECT_FALSE(feed.delta().complete);
  feed.acknowledge(feed.delta().next);
  EXPECT_TRUE(feed.delta().complete);
  EXPECT_EQ(feed.delta().shards.size(), 1500 - InventoryFeed::shards_per_delta_max);
  feed.acknowledge(feed.delta().next);

  inventory.resize(10);
  feed.update(inventory);
  EXPECT_EQ(std::ranges::count(feed.delta().shards, std::pair(InventoryDelta::Key{1, 10}, 0U)), 1);
  feed.acknowledge(feed.delta().next);
  feed.acknowledge(feed.delta().next);
  EXPECT_TRUE(feed.delta().shards.empty());
  feed.acknowledge(0);
  EXPECT_EQ(feed.delta().shards.size(), 10U);
}

TEST_F(CatalogTest, LegsThatTheNextWereNotBegunFromAreAConflictAndDoNotCountOnceItIsDone) {
  const auto outcome = [](std::uint32_t end, std::uint64_t variant) {
    return store::outcome_of(0, {.digest = {variant}, .steps = end});
  };
  const auto hold_run = [&](NodeId node, std::uint32_t first, std::uint32_t end, std::uint64_t variant) {
    catalog.replace(
        node, 0,
        std::array{store::Holding{
            1, 0, first, end, {.digest = {variant}, .steps = end}, true, outcome(first, variant)}});
  };
  hold_run(0, 6, 10, 0);
  hold_run(1, 3, 6, 0);
  EXPECT_FALSE(catalog.conflict());
  hold_run(2, 0, 3, 1);
  EXPECT_EQ(catalog.conflict(), std::pair(0U, 2U));

  catalog.set_done();
  catalog.confirm(store::Outcomes::encode(std::array{outcome(10, 0)}));
  EXPECT_EQ(cover().first_missing, 0U);
  EXPECT_EQ(cover().legs_traced, 7U);
  EXPECT_TRUE(catalog.is_proven(1, 0, 3));
  hold_run(3, 0, 3, 0);
  EXPECT_EQ(cover().first_missing, 10U);
  const std::vector<Catalog::Leftover> leftovers = catalog.take_leftovers(view);
  ASSERT_EQ(leftovers.size(), 1U);
  EXPECT_EQ(std::pair(leftovers[0].node, leftovers[0].source), std::pair(NodeId{2}, NodeId{3}));

  // One turn may replace only the end of it.
  const auto run = [&](std::uint32_t first, std::uint32_t end, std::uint64_t variant) {
    return store::Holding{
        1, 0, first, end, {.digest = {variant}, .steps = end}, true, outcome(first, variant)};
  };
  catalog.replace(2, 0, std::array{run(0, 2, 1), run(2, 3, 0)});
  cover();
  EXPECT_EQ(catalog.take_leftovers(view).size(), 1U);
}

TEST(Catalog, EveryLostShardOfADoneJobCanBeProven) {
  for (const std::uint32_t shards : {65537, 1 << 20, 2'000'000}) {
    membership::View view{.members = {{.standing = membership::Standing::present}}};
    Catalog catalog(shards, 1);
    const auto tally_of = [](std::uint32_t shard) { return store::Tally{.steps = shard}; };
    const std::array some{0U, 1U, 65536U, shards - 1};
    for (const std::uint32_t shard : some)
      catalog.replace(0, shard, std::array{store::Holding{1, shard, 0, 1, tally_of(shard)}});
    catalog.refresh(view, {});
    const Bytes outcomes = catalog.outcomes();
    EXPECT_LT(outcomes.size() + definition_bytes_max + MiB, platform::frame_bytes_max);
    catalog.forget(0);
    catalog.refresh(view, {});
    catalog.set_done();
    catalog.confirm(outcomes);
    for (const std::uint32_t shard : some) {
      EXPECT_TRUE(
          store::Outcomes::match(catalog.outcome(shard).value(), store::outcome_of(shard, tally_of(shard))));
      EXPECT_FALSE(store::Outcomes::match(catalog.outcome(shard).value(),
                                          store::outcome_of(shard, tally_of(shard + 1))));
    }
  }
}

}  // namespace
}  // namespace tidewright::control
