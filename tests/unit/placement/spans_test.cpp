#include "placement/spans.hpp"

#include <gtest/gtest.h>

namespace tidewright::placement {
namespace {

using job::FirstSpans;
using job::NodeSpan;

TEST(FirstSpans, MembersShareASmallClusterOnceEachHasTwoNodes) {
  for (std::uint32_t member = 0; member < 8; ++member) {
    EXPECT_EQ(FirstSpans(8, 16).span_of(member), (NodeSpan{0, 16}));
    EXPECT_EQ(FirstSpans(8, 8).span_of(member), (NodeSpan{member + 0.0, member + 1.0}));
  }
}

TEST(FirstSpans, AMemberWithManyNodesHasThemToItself) {
  EXPECT_EQ(FirstSpans(40, 4000).span_of(7), (NodeSpan{700, 800}));
  EXPECT_EQ(FirstSpans(40, 4000).tiled_nodes(), 100);
}

TEST(FirstSpans, MembersOfOneChunkAreReadByAllTheirNodes) {
  EXPECT_EQ(FirstSpans(4, 4).span_of(5, 2), (NodeSpan{1, 3}));
  EXPECT_EQ(FirstSpans(4, 4).span_of(3, 2), (NodeSpan{0, 4}));
}

TEST(FirstSpans, HomesAreEvenAndLieInTheirMembersSpans) {
  constexpr std::uint32_t shards = 200;
  for (const auto& [members, nodes] : {std::pair{8U, 16U}, {40, 102}, {7, 3}, {5, 70}, {3, 200}}) {
    const FirstSpans first(members, nodes);
    std::vector<int> homes(nodes);
    for (std::uint32_t member = 0; member < members; ++member)
      for (std::uint32_t shard = 0; shard < shards; ++shard) {
        const double place = first.home_of(member, shard, shards) * nodes;
        ASSERT_GT(place, first.span_of(member).from);
        ASSERT_LT(place, first.span_of(member).to);
        ++homes[static_cast<std::size_t>(place)];
      }
    EXPECT_LE(std::ranges::max(homes) - std::ranges::min(homes), 1);
  }
}

TEST(Spans, AMemberThatHasWaitedGoesWhereOneHasEnded) {
  const FirstSpans first(4, 4);
  EXPECT_EQ(first_span(first, 4, {{0, {0, 1}}, {1, {1, 2}}, {3, {3, 4}}}), (NodeSpan{2, 3}));
  EXPECT_EQ(first_span(first, 5, {}), (NodeSpan{1, 2}));
}

TEST(Spans, MembersThatAreAboutToEndDoNotMove) {
  const Spans spans{{1, {1, 2}}};
  EXPECT_EQ(plan_spans(spans, {{1, 1.0}}, 4, 1), spans);
  EXPECT_EQ(plan_spans(spans, {{1, 2.0}}, 4, 1), (Spans{{1, {0, 4}}}));
}

TEST(Spans, MembersGetNodesByTheirWork) {
  const Spans moved = plan_spans({{2, {0, 100}}, {5, {100, 200}}}, {{2, 300}, {5, 100}}, 400, 0);
  EXPECT_NEAR(moved.at(2).to, 300, 0.01);
  EXPECT_EQ(moved.at(5), (NodeSpan{moved.at(2).to, 400}));
}

}  // namespace
}  // namespace tidewright::placement
