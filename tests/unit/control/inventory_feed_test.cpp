#include "control/inventory_feed.hpp"

#include "control/messages.hpp"
#include "unit/control/cluster.hpp"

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

InventoryFeed feed_with_a_backlog(std::uint32_t shards) {
  InventoryFeed feed;
  for (std::uint32_t shard = shards; shard-- > 0;) feed.update_in_backlog({1, shard}, until(2));
  feed.update({2, 0}, until(1));
  return feed;
}

TEST(InventoryFeed, ABacklogGoesAsFastAsItIsAcknowledged) {
  InventoryFeed feed = feed_with_a_backlog(10);
  for (const std::size_t expected : {5, 4, 2}) {
    EXPECT_TRUE(feed.delta().has_backlog);
    feed.release_backlog(4);
    feed.release_backlog(4);
    EXPECT_EQ(feed.delta().shards.size(), expected);
    feed.acknowledge(feed.delta().next);
  }
  EXPECT_FALSE(feed.delta().has_backlog);
}

TEST(InventoryFeed, WhatTheReaderMayHaveHeardNeverWaitsInTheBacklog) {
  InventoryFeed feed = feed_with_a_backlog(1);
  feed.release_backlog(1);
  feed.acknowledge(feed.delta().next);
  feed.update_in_backlog(key, until(1));
  EXPECT_EQ(told(feed), until(1));
}

TEST(InventoryFeed, AShardThatIsLostInTheBacklogIsNeverClaimed) {
  InventoryFeed feed = feed_with_a_backlog(1);
  feed.update(key, {});
  feed.acknowledge(feed.delta().next);
  feed.release_backlog(1);
  EXPECT_EQ(told(feed), std::nullopt);
  EXPECT_FALSE(feed.delta().has_backlog);
}

TEST(InventoryFeed, ANewCoordinatorTendsRunningJobsBeforeItHasCountedThoseThatAreDone) {
  constexpr std::uint32_t shards = 3 * InventoryFeed::shards_per_delta_max;
  Cluster cluster(3);
  cluster.submit(1, shards, 1);
  ASSERT_TRUE(cluster.await(1, JobState::done, 60s));
  const job::Digest digest = cluster.status(1).digest.value();
  cluster.submit(2, 6, 1000);
  cluster.world.run_for(2s);

  // Only the first part of each backlog arrives.
  bool is_held_back = true;
  std::map<NodeId, std::uint64_t> first_part_ends;
  cluster.world.fabric.tap = [&](auto, auto, platform::Channel channel, Bytes& frame) {
    std::optional<Message> message = channel == platform::Channel::control ? decode(frame) : std::nullopt;
    auto* pulse = message ? std::get_if<Pulse>(&*message) : nullptr;
    if (pulse == nullptr || !is_held_back) return true;
    for (Directive& directive : pulse->directives)
      if (directive.inventory > 0)
        directive.inventory =
            std::min(directive.inventory,
                     first_part_ends.try_emplace(directive.node, directive.inventory - 1).first->second);
    frame = encode(*message);
    return true;
  };
  cluster.nodes[cluster.view().coordinator].machine->lose_power();
  for (Cluster::Node& node : cluster.nodes)
    if (node.machine->running()) node.tracer->orders.clear();
  const auto count_orders = [&](JobId id) {
    std::size_t count = 0;
    for (const Cluster::Node& node : cluster.nodes)
      if (node.machine->running())
        count += std::ranges::count(node.tracer->orders, id, &ledger::TraceOrder::job);
    return count;
  };
  EXPECT_TRUE(cluster.await([&] { return count_orders(2) > 0; }, 5s));
  cluster.world.run_for(90s);
  EXPECT_EQ(cluster.status(1).state, JobState::repairing);
  is_held_back = false;
  ASSERT_TRUE(cluster.await(1, JobState::done, 120s));
  EXPECT_EQ(cluster.status(1).digest, digest);
  EXPECT_EQ(count_orders(1), 0U);
}

// After a large cluster has restarted, the checks of its disks and its backlogs may both last for minutes.
TEST(InventoryFeed, NothingIsCalledLostWhileNodesThatCheckTheirDisksHaveBacklogs) {
  Cluster cluster(3);
  cluster.submit(1, 6, 1);
  ASSERT_TRUE(cluster.await(1, JobState::done, 60s));
  cluster.world.fabric.tap = [](auto, auto, platform::Channel channel, Bytes& frame) {
    std::optional<Message> message = channel == platform::Channel::control ? decode(frame) : std::nullopt;
    auto* bundle = message ? std::get_if<Bundle>(&*message) : nullptr;
    if (bundle == nullptr) return true;
    for (Report& report : bundle->reports) {
      report.disk.checked = false;
      report.inventory = {.has_backlog = true};
    }
    frame = encode(*message);
    return true;
  };
  cluster.nodes[cluster.view().coordinator].machine->lose_power();
  cluster.world.run_for(90s);
  const JobStatus status = cluster.status(1);
  EXPECT_EQ(status.reason, "nodes are checking their disks");
  EXPECT_FALSE(status.shortage);
}

}  // namespace
}  // namespace tidewright::control
