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

TEST(HomeWeights, AtMostAnEighthOfTheNodesAreSpared) {
  EXPECT_EQ(std::ranges::count(weights_with(std::vector(6, 0.2F)), 1), 14);
}

}  // namespace
}  // namespace tidewright::control
