#include "placement/teams.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tidewright::placement {
namespace {

TEST(Crews, ShareOutTheTeamEvenlyAndEveryMemberAgrees) {
  for (const NodeId size : {1, 7, 64, 130, 1000})
    for (const std::uint32_t crew_size : {1, 3, 25, 65, 300}) {
      const Team team{11, size};
      const std::uint32_t crews = crews_in(team, crew_size);
      std::set<Team> seen;
      for (NodeId node = team.first; team.includes(node); ++node) {
        const Team crew = crew_of(node, team, crews);
        ASSERT_TRUE(crew.includes(node));
        ASSERT_NEAR(crew.size, 1.0 * size / crews, 0.999);
        if (!seen.insert(crew).second) continue;
        for (std::size_t place = 0; place < crew.size; ++place)
          ASSERT_TRUE(team.includes(crew[place]) && crew_of(crew[place], team, crews) == crew);
      }
      EXPECT_EQ(seen.size(), crews);
      EXPECT_TRUE(seen.contains(crew_of(3, team, crews))) << "a node of another team must use one of them";
    }
}

TEST(Crews, ThatAreSmallHaveNoTwoNeighbours) { EXPECT_EQ(crew_of(9, {0, 1000}, 40), (Team{9, 25, 40})); }

TEST(Teams, GiveNoNodeMuchMoreThanItsShare) {
  for (const std::size_t nodes : {2, 4, 7, 32, 100, 1000})
    for (const std::uint32_t teams : {1, 3, 5, 12, 20, 31, 33, 40, 500, 5000}) {
      std::vector<double> loads(nodes);
      for (std::uint32_t member = 0; member < teams; ++member) {
        const Allotment allotment = allotment_of(member, teams, nodes);
        ASSERT_EQ(allotment, allotment_of(member + teams, teams, nodes));
        for (NodeId node = allotment.team().first; allotment.team().includes(node); ++node) {
          ASSERT_GT(allotment.part_of(node), 0);
          loads.at(node) += 1.0 * allotment.part_of(node) / (allotment.end - allotment.begin);
        }
        ASSERT_TRUE(allotment.team().includes(allotment.node_at(0)));
        ASSERT_TRUE(allotment.team().includes(allotment.node_at(0.9999999)));
      }
      EXPECT_LT(std::ranges::max(loads), 1.065 * teams / static_cast<double>(nodes))
          << teams << " on " << nodes;
    }
}

TEST(Teams, ShareNoNodeForASmallGain) {
  for (std::uint32_t member = 0; member < 40; ++member) {
    EXPECT_TRUE(allotment_of(member, 31, 32).is_whole());
    EXPECT_TRUE(allotment_of(member, 40, 4096).is_whole());
  }
}

TEST(Teams, IncludeTheNodeThatServesThem) {
  for (const std::uint32_t members : {1, 3, 10, 40})
    for (NodeId node = 0; node < 10; ++node)
      EXPECT_TRUE(allotment_of(member_served_by(node, members, 10), members, 10).team().includes(node));
}

}  // namespace
}  // namespace tidewright::placement
