#include "control/coordinator/starvation.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidewright::control {
namespace {

// Of sixteen nodes, whose first have these efficiencies.
std::vector<double> weights_with(std::vector<float> efficiencies) {
  efficiencies.resize(16, 0.7F);
  membership::View view;
  view.members.resize(16, {.standing = membership::Standing::present});
  std::vector<NodeFacts> nodes(16);
  for (NodeId node = 0; node < 16; ++node) nodes[node].status.time_spent.efficiency = efficiencies[node];
  return home_weights(view, nodes);
}

TEST(HomeWeights, OnlyAMachineFarBelowTheOthersGetsFewerHomes) {
  const std::vector<double> weights = weights_with({0.3F, 0.62F, 0});
  EXPECT_LT(weights[0], 0.3);
  EXPECT_EQ(std::ranges::count(weights, 1), 15);
}

TEST(HomeWeights, AtMostASixthOfTheNodesAreSpared) {
  EXPECT_EQ(std::ranges::count(weights_with(std::vector(6, 0.2F)), 1), 14);
}

struct Machines {
  Machines() {
    view.members.resize(nodes.size(), {.threads = 2, .standing = membership::Standing::present});
    for (NodeFacts& node : nodes) node.status.time_spent.efficiency = 0.8F;
  }

  // Those that are not starved step meanwhile. Returns the others.
  std::vector<NodeId> after(Duration time) {
    for (const Duration end = now + time; now < end; now += 200ms) {
      for (NodeId node = 0; node < nodes.size(); ++node) {
        job::TimeSpent& spent = nodes[node].status.time_spent;
        const double work = !starvation.is_starved(node) && has_work ? 0.2 : 0;
        spent.stepping += work;
        spent.messaging += work * (std::ranges::count(swamped, node) > 0 ? 0.95 : 0.3);
        spent.idle = 2 * platform::seconds(now + 200ms) - spent.busy();
      }
      starvation.review(view, nodes, now);
    }
    std::vector<NodeId> starved;
    for (NodeId node = 0; node < nodes.size(); ++node)
      if (starvation.is_starved(node)) starved.push_back(node);
    return starved;
  }
  void set(NodeId node, float efficiency) { nodes[node].status.time_spent.efficiency = efficiency; }

  std::vector<NodeFacts> nodes{12};
  membership::View view;
  Starvation starvation;
  Duration now{};
  bool has_work = true;
  std::vector<NodeId> swamped;
};

using Ids = std::vector<NodeId>;

TEST(Starvation, AStarvedMachineIsTriedAgainEverMoreSeldom) {
  Machines machines;
  machines.set(3, 0.2F);
  machines.set(4, 0.3F);
  EXPECT_EQ(machines.after(2s), Ids{3});
  EXPECT_EQ(machines.after(28s), Ids{3});
  EXPECT_EQ(machines.after(400ms), Ids{});
  EXPECT_EQ(machines.after(2s), Ids{3});
  machines.set(3, 0.8F);
  EXPECT_EQ(machines.after(45s), Ids{3});
  machines.set(3, 0.2F);
  machines.has_work = false;
  EXPECT_EQ(machines.after(300s), Ids{}) << "an old efficiency is no evidence";
}

TEST(Starvation, OnlyALongAbsenceClearsAMachinesRecord) {
  Machines machines;
  machines.set(3, 0.2F);
  EXPECT_EQ(machines.after(2s), Ids{3});
  machines.view.members[3].standing = membership::Standing::absent;
  machines.nodes[3].steadiness.note_loss(machines.now);
  EXPECT_EQ(machines.after(1s), Ids{3});
  EXPECT_EQ(machines.after(3s), Ids{});
}

TEST(Starvation, WorseMachinesTakeThePlacesOfEarlierOnes) {
  Machines machines;
  for (const NodeId node : {1, 2, 3}) machines.set(node, 0.2F + 0.01F * static_cast<float>(node));
  EXPECT_EQ(machines.after(2s), (Ids{1, 2}));
  machines.set(7, 0.1F);
  EXPECT_EQ(machines.after(1s), (Ids{1, 7}));
}

// Its loop is full of hot wind, which would fill its heirs' loops next.
TEST(Starvation, AFullLoopIsNoStarvation) {
  Machines machines;
  machines.swamped = {5, 6};
  machines.set(6, 0.6F);
  EXPECT_EQ(machines.after(5s), Ids{});
}

TEST(Starvation, MachinesThatAllSufferAreNotStarved) {
  Machines machines;
  for (NodeId node = 0; node < 12; ++node) machines.set(node, 0.2F);
  EXPECT_EQ(machines.after(5s), Ids{});
}

}  // namespace
}  // namespace tidewright::control
