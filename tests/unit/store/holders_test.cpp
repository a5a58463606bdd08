#include "store/holders.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tidewright::store {
namespace {

using membership::Standing;
using Nodes = std::vector<NodeId>;

membership::View make_view(std::size_t nodes, std::size_t nodes_on_each_host) {
  membership::View view;
  for (std::size_t i = 0; i < nodes; ++i) {
    view.members.push_back(
        {.host = std::to_string(i / nodes_on_each_host), .disk = i + 1, .standing = Standing::present});
  }
  return view;
}

Nodes preferred_holders(const membership::View& view, NodeId home, std::size_t count) {
  Nodes holders;
  while (holders.size() < count) {
    const NodeId next = next_holder(view, home, holders);
    if (next == no_node) break;
    holders.push_back(next);
  }
  return holders;
}

TEST(Holders, SecondCopiesAreSpreadEvenlyAndLeaveTheHost) {
  for (const auto& [nodes, on_each] : {std::pair(2, 1), {7, 7}, {32, 16}, {33, 4}, {1000, 31}, {4096, 8}}) {
    const membership::View view = make_view(nodes, on_each);
    std::set<NodeId> seconds;
    for (NodeId home = 0; home < nodes; ++home) {
      const Nodes holders = preferred_holders(view, home, 2);
      ASSERT_EQ(holders.size(), 2);
      EXPECT_EQ(holders[0], home);
      EXPECT_EQ(view.members[home].host == view.members[holders[1]].host, nodes == on_each);
      seconds.insert(holders[1]);
    }
    EXPECT_EQ(seconds.size(), nodes);
  }
}

TEST(Holders, CopiesStayWithinSetsOfFour) {
  const membership::View view = make_view(4096, 8);
  for (NodeId home = 0; home < 4096; home += 7) {
    for (const NodeId holder : preferred_holders(view, home, 4)) EXPECT_EQ(holder % 1024, home % 1024);
  }
}

TEST(Holders, AClonedDiskIsOneCopy) {
  membership::View view = make_view(4, 4);
  view.members[2].disk = view.members[0].disk;
  EXPECT_FALSE(stored_twice(view, Nodes{0, 2}));
  EXPECT_EQ(preferred_holders(view, 0, 4), (Nodes{0, 1, 3}));
}

TEST(Holders, OneHostIsEnoughOnlyWhileNoOtherIsAlive) {
  membership::View view = make_view(4, 3);
  EXPECT_FALSE(stored_twice(view, Nodes{0, 1}));
  EXPECT_EQ(next_holder(view, 0, Nodes{0}, [](NodeId node) { return node != 3; }), no_node);
  EXPECT_EQ(preferred_holders(view, 0, 3), (Nodes{0, 3, 2}));
  view.members[3].standing = Standing::absent;
  EXPECT_TRUE(stored_twice(view, Nodes{0, 1}));
}

TEST(Holders, SlowNodesComeLast) {
  membership::View view = make_view(4, 4);
  view.members[2].standing = Standing::slow;
  EXPECT_EQ(preferred_holders(view, 0, 4), (Nodes{0, 1, 3, 2}));
}

}  // namespace
}  // namespace tidewright::store
