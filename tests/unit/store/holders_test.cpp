#include "store/holders.hpp"

#include <gtest/gtest.h>

#include <algorithm>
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
    const NodeId next = Ring(view).next_holder(view, home, holders);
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
  EXPECT_FALSE(stored_twice(view, Nodes{0, 2}, Spread::of(view)));
  EXPECT_EQ(preferred_holders(view, 0, 4), (Nodes{0, 1, 3}));
}

TEST(Holders, OneHostIsEnoughOnlyWhileNoOtherIsAlive) {
  membership::View view = make_view(4, 3);
  EXPECT_FALSE(stored_twice(view, Nodes{0, 1}, Spread::of(view)));
  EXPECT_EQ(Ring(view).next_holder(view, 0, Nodes{0}, [](NodeId node) { return node != 3; }), no_node);
  EXPECT_EQ(preferred_holders(view, 0, 3), (Nodes{0, 3, 2}));
  view.members[3].standing = Standing::absent;
  EXPECT_TRUE(stored_twice(view, Nodes{0, 1}, Spread::of(view)));
}

// The most second copies that a node takes, over the mean. Every living node is home to as many chunks.
double greatest_share(const membership::View& view, std::uint32_t turns) {
  const Ring ring(view);
  std::vector<int> taken(view.members.size());
  for (NodeId home = 0; home < view.members.size(); ++home) {
    for (std::uint32_t turn = 0; turn < turns && view.stays(home); ++turn) {
      const NodeId second = ring.next_holder(
          view, home, Nodes{home}, [](NodeId) { return true; }, turn);
      EXPECT_TRUE(view.stays(second));
      EXPECT_TRUE(view.members[home].zone.empty() || view.members[home].zone != view.members.at(second).zone);
      ++taken.at(second);
    }
  }
  return static_cast<double>(std::ranges::max(taken)) / turns;
}

membership::View in_zones(std::size_t nodes, const std::function<std::size_t(std::size_t)>& zone_of) {
  membership::View view = make_view(nodes, 1);
  for (std::size_t node = 0; node < nodes; ++node)
    view.members[node].zone = std::to_string(zone_of(node)) + "z";
  return view;
}

TEST(Holders, DeadAddressesLeaveNoSkew) {
  membership::View view = make_view(87, 1);
  for (NodeId node = 3; node < 66; ++node) view.members[node].standing = Standing::absent;
  EXPECT_EQ(greatest_share(view, 1), 1);
  EXPECT_EQ(greatest_share(view, 3), 1);
}

TEST(Holders, SecondCopiesLeaveTheZoneEvenlyHoweverNodesAreNumbered) {
  for (const std::size_t zones : {2, 3, 4, 10}) {
    for (const auto& view : {in_zones(120, [&](std::size_t node) { return node % zones; }),
                             in_zones(120, [&](std::size_t node) { return node * zones / 120; })}) {
      EXPECT_EQ(greatest_share(view, 1), 1);
      EXPECT_LE(greatest_share(view, 3), zones == 3 ? 4.0 / 3 : 1) << zones;
    }
  }
}

TEST(Holders, ASmallZoneSharesOutALargeOnesCopies) {
  const membership::View view = in_zones(100, [](std::size_t node) { return node / 90; });
  EXPECT_LE(greatest_share(view, 1), 10);  // each must take 9
  EXPECT_LE(greatest_share(view, 3), 10);
}

TEST(Holders, ThreeCopiesNeedAllTheZonesThatThereAreUpToThree) {
  membership::View view = in_zones(9, [](std::size_t node) { return node / 3; });
  EXPECT_EQ(count_copies(view, Nodes{0, 1, 2}, Spread::of(view)), 1);
  EXPECT_EQ(count_copies(view, Nodes{0, 1, 3}, Spread::of(view)), 2);
  EXPECT_FALSE(adds_to(view, Nodes{0, 1, 3}, 4, Spread::of(view), 3));
  for (NodeId home = 0; home < 9; ++home)
    EXPECT_EQ(count_copies(view, preferred_holders(view, home, 3), Spread::of(view)), 3);
  for (const NodeId node : {6, 7, 8}) view.members[node].standing = Standing::absent;
  EXPECT_EQ(count_copies(view, Nodes{0, 1, 3}, Spread::of(view)), 3);
}

TEST(Holders, UselessDisksExcuseAThirdZoneOrHostButNoSecondAndNoDisk) {
  for (membership::View view : {in_zones(9, [](std::size_t node) { return node / 3; }), make_view(9, 3)}) {
    for (const NodeId node : {6, 7}) view.members[node].has_useless_disk = true;
    EXPECT_EQ(count_copies(view, Nodes{0, 1, 3}, Spread::of(view)), 2);
    for (const NodeId node : {8, 5, 4, 3, 2, 1, 0}) {
      view.members[node].has_useless_disk = true;
      EXPECT_EQ(count_copies(view, Nodes{0, 1, 3}, Spread::of(view)), 3);
      EXPECT_EQ(count_copies(view, Nodes{0, 3, 6}, Spread::of(view)), 3);
      EXPECT_EQ(count_copies(view, Nodes{0, 3}, Spread::of(view)), 2);
      EXPECT_EQ(count_copies(view, Nodes{0, 1, 2}, Spread::of(view)), 1);
    }
  }
}

TEST(Holders, ZonesThatShareAHostDoNotStandInForTwoHosts) {
  membership::View view = make_view(3, 2);
  view.members[0].zone = view.members[2].zone = "a";
  view.members[1].zone = "b";
  EXPECT_FALSE(stored_twice(view, Nodes{0, 1}, Spread::of(view)));
  EXPECT_TRUE(stored_twice(view, preferred_holders(view, 0, 3), Spread::of(view)));
}

TEST(Holders, ADrainingNodeTakesNoCopyNotEvenOfItsOwn) {
  membership::View view = make_view(4, 1);
  view.members[1].service = membership::Service::draining;
  const Nodes holders = preferred_holders(view, 1, 4);
  EXPECT_EQ(std::set(holders.begin(), holders.end()), (std::set<NodeId>{0, 2, 3}));
}

TEST(Holders, SlowNodesComeLast) {
  membership::View view = make_view(4, 4);
  view.members[2].standing = Standing::slow;
  EXPECT_EQ(preferred_holders(view, 0, 4), (Nodes{0, 1, 3, 2}));
}

}  // namespace
}  // namespace tidewright::store
