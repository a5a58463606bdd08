#include "ledger/sum_home.hpp"

#include <gtest/gtest.h>

namespace tidewright::ledger {
namespace {

job::Job job_of_one_shard() {
  job::Job job;
  job.timeline = {.dt = 1, .steps = 100};
  job.seeding.count = 1;
  job.plan = {.shard_size = 1, .leg_steps = 10, .sum_parts = 1, .sum_legs = 4};
  return job;
}

constexpr Marks opening = 7;

TEST(SumHome, RecountsSeveralLegsAtOnceAndKeepsThoseThatBalance) {
  const job::Job job = job_of_one_shard();
  SumHome home(job, {1, job.sum_shard(0, 0), 0}, job.legs());
  for (std::uint32_t leg = 0; leg < 4; ++leg)
    ASSERT_TRUE(home.take(leg, {.openings = {{0, opening}}, .marks = leg == 2 ? -opening : 1}));
  EXPECT_EQ(home.progress().legs, 2U);

  const job::Recount recount{.leg = 0, .legs = 4, .serial = 1};
  home.hear(recount);
  ASSERT_TRUE(home.take(0, {.marks = -opening}));
  EXPECT_FALSE(home.can_close()) << "that was of the first attempt";
  for (const std::uint32_t leg : {3, 1, 0})
    ASSERT_TRUE(home.take(leg, {.serial = recount.serial, .marks = -opening}));
  EXPECT_EQ(home.progress().leg, 4U);

  EXPECT_EQ(home.leg_limit(), 4U);
  home.close();
  EXPECT_EQ(home.leg_limit(), 5U);
}

// Returns how many legs balance.
std::uint32_t sum_shards_in_turn(std::uint32_t legs, std::uint32_t cells) {
  job::Job job = job_of_one_shard();
  job.timeline.steps = legs * job.plan.leg_steps;
  job.seeding.count = 2;
  job::Grid& grid = job.grids.emplace_back();
  for (int edge = 0; edge <= 300; ++edge) grid.edges[0].push_back(edge);
  grid.edges[1] = grid.edges[0];
  sums::Entries entries(cells);
  for (std::uint32_t cell = 0; cell < cells; ++cell) entries[cell].cell = cell;
  const Bytes encoded = sums::encode(entries);
  SumHome home(job, {1, job.sum_shard(0, 0), 0}, legs);
  for (const std::uint32_t shard : {0, 1})
    for (std::uint32_t leg = 0; leg < legs; ++leg) {
      SumMessage message{.openings = {{shard, opening}}, .marks = -opening};
      if (shard == 0) message.entries = encoded;
      EXPECT_TRUE(home.take(leg, message));
    }
  return home.progress().leg;
}

TEST(SumHome, KeepsTheSumsOfAShardThatRunsThroughAllLegsBeforeTheNextBegins) {
  EXPECT_EQ(sum_shards_in_turn(400, 100), 400U);
}

TEST(SumHome, KeepsThemOnlyWhileItHasRoom) { EXPECT_EQ(sum_shards_in_turn(100, 60'000), 32U); }

}  // namespace
}  // namespace tidewright::ledger
