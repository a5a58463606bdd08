#include "deploy/etcd/start_rule.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidewright::deploy {
namespace {

using enum Start;
const std::vector<bool> unknown, all_three(3, true);

TEST(StartRule, OnlyMembersThatAreAllEmptyBeginAfresh) {
  EXPECT_EQ(choose_starts(std::vector<Sighting>(3), unknown),
            (std::vector{new_cluster, new_cluster, new_cluster}));
  EXPECT_EQ(choose_starts(std::vector<Sighting>{{}, {.damaged = true}, {}}, unknown),
            (std::vector{wait, wait, wait}));
}

TEST(StartRule, FoundersNeedNotStartTogether) {
  const std::vector<Sighting> members{{.running = true, .log = {1, 3}}, {.log = {1, 3}}, {}};
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{wait, own_disk, new_cluster}));
}

TEST(StartRule, TheGreatestLogStartsFirstAndTheLeastIsSpared) {
  std::vector<Sighting> members{{.log = {2, 90}}, {.log = {3, 7}}, {.log = {3, 5}}};
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{wait, own_disk, wait}));
  members[1].running = true;
  EXPECT_EQ(choose_starts(members, all_three), (std::vector{blank, wait, wait}));
  EXPECT_EQ(choose_starts(members, {false, true, true}), (std::vector{wait, wait, blank}));
}

// Every state of three or five members, with logs of three lengths.
TEST(StartRule, ThoseWhoAreBehindNeverBecomeAMajorityButAMajorityAlwaysStarts) {
  for (const std::size_t count : {3, 5}) {
    for (unsigned state = 0; state < (count == 3 ? 216u : 7776u); ++state) {
      std::vector<Sighting> members(count);
      unsigned digits = state;
      for (Sighting& member : members) {
        member = {.running = digits % 2 == 1, .log = {2, digits % 6 / 2 + 1}};
        digits /= 6;
      }
      const LogEnd greatest = greatest_log(members);
      const auto running = [&] { return std::size_t(std::ranges::count(members, true, &Sighting::running)); };
      const auto behind = [&](const Sighting& member) { return member.running && member.log < greatest; };
      if (2 * running() > count) continue;
      for (std::size_t round = 0; round < 2 * count; ++round) {
        const bool known =
            std::ranges::any_of(members, [&](auto& each) { return each.running && !behind(each); });
        const auto starts = choose_starts(members, std::vector(known ? count : 0, true));
        for (std::size_t i = 0; i < count; ++i) {
          if (starts[i] != wait)
            members[i] = {.running = true, .log = starts[i] == blank ? LogEnd() : members[i].log};
        }
      }
      ASSERT_LT(2 * std::size_t(std::ranges::count_if(members, behind)), count) << state;
      ASSERT_GT(2 * running(), count) << state;
    }
  }
}

}  // namespace
}  // namespace tidewright::deploy
