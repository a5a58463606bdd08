#include "deploy/etcd/start_rule.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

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

TEST(StartRule, TwoBlankMembersAreNotLeftToWaitForEachOther) {
  const std::vector<bool> all_five(5, true);
  std::vector<Sighting> members{
      {.running = true, .greeting = true}, {}, {}, {}, {.running = true, .log = {2, 7}}};
  EXPECT_EQ(choose_starts(members, all_five), std::vector(5, wait));
  members[0].greeting = false;
  EXPECT_EQ(choose_starts(members, all_five), (std::vector{wait, blank, wait, wait, wait}));
  members[0] = members[1] = {.running = true, .greeting = true};
  EXPECT_EQ(choose_starts(members, all_five, true), (std::vector{stop, wait, wait, wait, wait}));
}

TEST(StartRule, FoundersTakeTheTokenOfOneThatHasBegun) {
  std::vector<Sighting> members{{.token = 5}, {.token = 6}, {.token = 7}};
  EXPECT_EQ(founding_token(members), 5u);
  members[1].running = members[2].running = true;
  EXPECT_EQ(founding_token(members), 6u);
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{new_cluster, wait, stop}));
}

TEST(StartRule, LogsOfTwoFoundingsAreNeverCompared) {
  std::vector<Sighting> members{
      {.log = {9, 900}, .founding = 1}, {.log = {2, 7}, .founding = 2}, {.log = {2, 5}, .founding = 2}};
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{wait, own_disk, wait}));
  members[0].running = true;
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{stop, wait, wait}));
  members[0] = {.log = {2, 1}, .founding = 1};
  members[1].running = true;
  EXPECT_EQ(choose_starts(members, all_three), (std::vector{wait, wait, blank}));
  members[2] = {};
  EXPECT_EQ(choose_starts(members, all_three), (std::vector{wait, wait, wait}));
}

TEST(StartRule, NobodyStartsWhileAMemberIsOnAnothersFolder) {
  const std::vector<Sighting> members{{.log = {2, 7}}, {.log = {2, 7}}, {.refused = true}};
  EXPECT_EQ(choose_starts(members, all_three), (std::vector{wait, wait, wait}));
}

TEST(StartRule, ALearnersLogIsNotTheGreatest) {
  std::vector<Sighting> members{{.log = {2, 8}, .learner = true}, {.log = {2, 7}}, {}};
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{wait, own_disk, wait}));
  members[1].running = true;
  EXPECT_EQ(choose_starts(members, {false, true, true}), (std::vector{wait, wait, blank}));
}

TEST(StartRule, AMalformedDatabaseIsUsedOnlyIfTooFewOthersAreSound) {
  const auto first_starts = [](std::vector<Sighting> members) {
    discount_suspects(members);
    return choose_starts(members, unknown).front() == own_disk;
  };
  const Sighting malformed{.log = {2, 9}, .suspect = true}, behind{.log = {2, 8}};
  EXPECT_FALSE(first_starts({malformed, behind, behind}));
  EXPECT_FALSE(first_starts({malformed, behind, {.running = true}}));
  EXPECT_TRUE(first_starts({malformed, behind, {}}));
  EXPECT_TRUE(first_starts({malformed, malformed, malformed}));
}

TEST(StartRule, ABlankMemberThatHadNoLogDoesNotCountAsSound) {
  for (const LogEnd before : {LogEnd(), LogEnd{2, 7}}) {
    std::vector<Sighting> members{{.log = {2, 9}, .suspect = true},
                                  {.log = {2, 8}},
                                  {.running = true, .log = {2, 3}, .set_aside = before}};
    discount_suspects(members);
    EXPECT_EQ(members[0].damaged, before != LogEnd());
  }
}

TEST(StartRule, OneThatRestsIsNeverBlankedAndIsDoneWithoutOnlyIfAnotherHasItsLog) {
  std::vector<Sighting> members{{.log = {2, 9}, .resting = true}, {.log = {2, 8}}, {.log = {2, 7}}};
  EXPECT_EQ(choose_starts(members, unknown, true), (std::vector{wait, wait, wait}));
  members[1] = {.running = true, .log = {2, 9}};
  EXPECT_EQ(choose_starts(members, all_three), (std::vector{wait, wait, blank}));
}

TEST(StartRule, ALogThatCannotBeReadHoldsAllUpUntilItIsGivenUp) {
  std::vector<Sighting> members{{.unread = true}, {.log = {2, 8}}, {.log = {2, 7}}};
  discount_suspects(members);
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{wait, wait, wait}));
  members[0].suspect = true;
  discount_suspects(members);
  EXPECT_EQ(choose_starts(members, unknown), (std::vector{wait, own_disk, wait}));
}

TEST(StartRule, ALogIsCopiedByTheNodesOnlyWhereEtcdCannotDoIt) {
  const Sighting holder{.running = true, .log = {2, 9}}, behind{.running = true};
  const std::vector<bool> all_five(5, true);
  EXPECT_TRUE(should_copy(std::vector<Sighting>{holder, behind, {}, {}, {}}, all_five, 1, true));
  EXPECT_FALSE(should_copy(std::vector<Sighting>{holder, behind, {}, {}, {}}, all_five, 0, true));
  EXPECT_FALSE(should_copy(std::vector<Sighting>{holder, behind, {}, {}, {}}, unknown, 1, true));
  EXPECT_FALSE(should_copy(std::vector<Sighting>{holder, behind, behind, {}, {}}, all_five, 1, true));
  EXPECT_TRUE(should_copy(std::vector<Sighting>{holder, behind, {}, behind, holder}, all_five, 1, false));
  EXPECT_FALSE(should_copy(std::vector<Sighting>{holder, behind, holder}, all_three, 1, false));
}

TEST(StartRule, AnElectionIsAwaitedUntilAllThatCouldMakeAMajorityHaveMadeWay) {
  const Sighting holder{.running = true, .log = {2, 9}}, behind{.running = true};
  const Sighting once{.passes = 1}, twice{.passes = 2};
  const std::vector<bool> all_five(5, true);
  const std::vector before{holder, once, once, once, once};
  EXPECT_TRUE(no_majority_can_start(std::vector{holder, behind, twice, twice, twice}, before, all_five));
  EXPECT_FALSE(no_majority_can_start(std::vector{holder, behind, twice, once, twice}, before, all_five));
  EXPECT_FALSE(no_majority_can_start(std::vector{holder, behind, behind, twice, twice}, before, all_five));
  EXPECT_FALSE(no_majority_can_start(std::vector{holder, behind, twice, twice, twice}, before, unknown));
  EXPECT_FALSE(no_majority_can_start(std::vector{holder, behind, twice, twice, twice}, {}, all_five));
}

TEST(StartRule, AllThatReachNoHolderFollowTheFirstThatCopiesFromAfar) {
  const std::vector<Seat> seats{{1, 0}, {2, 1, true}, {3, 2}, {4, 3}, {5, 4}};
  const Sighting holder{.running = true, .log = {2, 9}, .seats = seats};
  const std::vector<Sighting> before{holder, {}, {}, {}, {}};
  std::vector members = before;
  EXPECT_FALSE(should_copy_from_afar(members, before, 4));
  members[2].copies_from_afar = true;
  EXPECT_TRUE(should_copy_from_afar(members, before, 4));
  EXPECT_FALSE(should_copy_from_afar(members, before, 1)) << "a learner";
  EXPECT_FALSE(should_copy_from_afar(members, before, 2)) << "its own failed try is no reason";

  members[2] = members[3] = {.running = true, .log = holder.log, .copies_from_afar = true};
  EXPECT_TRUE(should_copy_from_afar(members, before, 4));
  members[2].in_quorum = true;
  EXPECT_FALSE(should_copy_from_afar(members, before, 4));
}

TEST(StartRule, OneThatIsCutOffFromTheGreatestLogMakesWay) {
  std::vector<Sighting> members{
      {.running = true, .log = {2, 9}}, {.running = true, .log = {2, 5}}, {.log = {2, 8}}};
  EXPECT_EQ(choose_starts(members, all_three), (std::vector{wait, wait, wait}));
  EXPECT_EQ(choose_starts(members, all_three, true), (std::vector{wait, wait, wait}));
  EXPECT_EQ(choose_starts(members, unknown, true), (std::vector{wait, stop, wait}));
  members[1] = {.log = {2, 5}, .passes = 1};
  EXPECT_EQ(choose_starts(members, all_three), (std::vector{wait, wait, blank}));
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

TEST(StartRule, NoStateLosesTheBestLogOrAStrangersOrLetsThoseBehindBeAMajority) {
  std::mt19937 dice(1);
  for (int state = 0; state < 100'000; ++state) {
    std::vector<Sighting> members(dice() % 2 == 0 ? 3 : 5);
    std::vector<bool> voters;
    for (Sighting& member : members) {
      member = {
          .running = dice() % 3 == 0, .log = {2, dice() % 3 + 1}, .founding = dice() % 5 == 0 ? 2u : 1u};
      member.passes = dice() % 2;
      member.learner = !member.running && dice() % 6 == 0;
      member.damaged = !member.running && dice() % 6 == 0;
      voters.push_back(!member.learner);
    }
    const auto starts = choose_starts(members, voters, dice() % 2 == 0);
    const auto founding = prevailing_founding(members);
    std::size_t behind = 0;
    for (std::size_t i = 0; i < members.size(); ++i) {
      const bool begins = starts[i] != wait && starts[i] != stop, best = has_greatest_log(members, i);
      ASSERT_FALSE(begins && (members[i].running || members[i].learner || members[i].founding != founding))
          << state;
      ASSERT_FALSE(best && (starts[i] == blank || starts[i] == stop)) << state;
      behind += (begins || members[i].running) && !best;
    }
    if (std::ranges::count(starts, blank) == 0) continue;
    ASSERT_LE(2 * behind, std::size_t(std::ranges::count(voters, true))) << state;
  }
}

}  // namespace
}  // namespace tidewright::deploy
