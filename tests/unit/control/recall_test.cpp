#include <gtest/gtest.h>

#include "control/coordinator/homes.hpp"

namespace tidewright::control {
namespace {

job::Job two_shards_and_sums() {
  job::Job job;
  job.field.members = 1;
  job.seeding.count = 2;
  job.timeline.steps = 40;
  job.plan.shard_size = job.plan.leg_steps = job.plan.sum_parts = 1;
  return job;
}

// Node n is home to shard n. Shard 1 has lost its last legs, for which the sums in shard 2 wait.
class Recall : public testing::Test {
 protected:
  Recall() {
    for (DiskId disk = 1; disk <= 3; ++disk)
      view.members.push_back({.disk = disk, .standing = membership::Standing::present});
    for (NodeId node = 0; node < 3; ++node) homes.report(node, {node}, census(0s));
    hold(0, 29);
    hold(2, 5);
  }
  Census census(Duration now) const { return {view, nodes, ring, now, {}}; }
  void hold(std::uint32_t shard, std::uint32_t end_leg) {
    const store::Holding holding{1, shard, 0, end_leg, {}};
    catalog.replace(shard, shard, {&holding, 1});
    catalog.refresh(view, {});
  }
  OrdersByNode orders_after(Duration still) {
    OrdersByNode orders;
    homes.recall_hindmost(still, catalog, census(1h + still), {}, orders);
    return orders;
  }

  const job::Job job = two_shards_and_sums();
  membership::View view;
  std::vector<NodeFacts> nodes{3};
  store::Ring ring;
  Catalog catalog{job.shards(), job.legs()};
  Homes homes{1, job};
};

TEST_F(Recall, AShardThatLostAllItsLegsIsRecalledEverMoreSeldom) {
  std::vector<int> seconds;
  for (int second = 0; second < 60; ++second) {
    const OrdersByNode orders = orders_after(second * 1s);
    if (orders.empty()) continue;
    seconds.push_back(second);
    ASSERT_EQ(orders.size(), 1U);
    EXPECT_EQ(orders.at(1).trace.at(0).shard, 1U);
    EXPECT_EQ(orders.at(1).trace.at(0).first_leg, 0U);
  }
  EXPECT_EQ(seconds, (std::vector{10, 20, 40}));
}

TEST_F(Recall, AShardGoesBackOnlyToItsFirstLostLeg) {
  hold(1, 3);
  const ledger::TraceOrder order = orders_after(10s).at(1).trace.at(0);
  EXPECT_EQ(order.first_leg, 3U);
  EXPECT_EQ(order.end_leg, 40U);
  EXPECT_EQ(order.holders, std::vector<NodeId>{1});
}

}  // namespace
}  // namespace tidewright::control
