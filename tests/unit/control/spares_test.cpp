#include <gtest/gtest.h>

#include "control/coordinator/copies.hpp"

namespace tidewright::control {
namespace {

// Four nodes of one host hold 1 GiB each, and see 3 GiB free.
std::size_t spares_ordered(bool share_a_disk) {
  membership::View view;
  std::vector<NodeFacts> facts(4);
  for (NodeId node = 0; node < facts.size(); ++node) {
    view.members.push_back({.host = "big", .disk = node + 1U, .standing = membership::Standing::present});
    facts[node].status.ready = true;
    facts[node].status.disk = {
        .free_bytes = 3 * GiB, .held_bytes = GiB, .checked = true, .volume = {share_a_disk ? 1U : node + 1U}};
  }
  const store::Ring ring(view);
  Catalog catalog(1, 1);
  const store::Holding holding{1, 0, 0, 1};
  for (const NodeId node : {0, 1}) catalog.replace(node, 0, {&holding, 1});
  catalog.refresh(view, ring.spread());
  OrdersByNode orders;
  Copies(1, 1, 1).add_spares(catalog, {view, facts, ring, 1h}, orders);
  return orders[0].copy.size() + orders[1].copy.size();
}

TEST(Spares, AreWeighedAgainstWhatTheSameFileSystemHolds) {
  EXPECT_EQ(spares_ordered(false), 1U);
  EXPECT_EQ(spares_ordered(true), 0U);
}

}  // namespace
}  // namespace tidewright::control
