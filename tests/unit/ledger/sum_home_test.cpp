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
    ASSERT_TRUE(home.take(leg, {.tag = recount.tag(), .marks = -opening}));
  EXPECT_EQ(home.progress().leg, 4U);

  EXPECT_EQ(home.leg_limit(), 4U);
  home.close();
  EXPECT_EQ(home.leg_limit(), 5U);
}

}  // namespace
}  // namespace tidewright::ledger
