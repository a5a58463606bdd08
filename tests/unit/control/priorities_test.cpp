// Which jobs the coordinator traces when they have priorities, and what each then gets of a node.
#include "node/job_shares.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

void submit(Cluster& cluster, JobId id, std::int32_t priority) {
  job::Job job = Cluster::make_job(2, 200);
  job.priority = priority;
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Submit{id, job})));
}

std::vector<JobId> queued(Cluster& cluster) {
  cluster.world.run_for(300ms);
  const auto status = std::get<ClusterStatus>(cluster.ask(ask::Cluster{}));
  std::vector<JobId> ids;
  for (const JobStatus& job : status.jobs)
    if (job.state == JobState::queued) ids.push_back(job.id);
  return ids;
}

TEST(Priorities, AHigherOneStartsAtOnceAndTheOthersGoOn) {
  Cluster cluster(3);
  for (JobId id = 1; id <= 8; ++id) submit(cluster, id, 0);
  submit(cluster, 9, 0);
  submit(cluster, 10, 0);
  submit(cluster, 11, 1);
  EXPECT_EQ(queued(cluster), (std::vector<JobId>{9, 10}));

  cluster.nodes[cluster.view().coordinator].machine->kill();
  cluster.world.run_for(10s);
  EXPECT_EQ(queued(cluster), (std::vector<JobId>{9, 10}));
  EXPECT_EQ(cluster.status(11).priority, 1);
  for (const JobId id : {1, 11}) cluster.ask(ask::Cancel{id});
  EXPECT_EQ(queued(cluster), std::vector<JobId>{10});
}

TEST(Priorities, BeyondSixteenJobsTheLastOfTheLowestWaitsAndThenGoesOn) {
  Cluster cluster(3);
  for (JobId id = 1; id <= 16; ++id) submit(cluster, id, id <= 8 ? 0 : 1);
  EXPECT_TRUE(queued(cluster).empty());
  submit(cluster, 17, 2);
  EXPECT_EQ(queued(cluster), std::vector<JobId>{8});
  EXPECT_TRUE(cluster.await(8, JobState::done, 5min));
}

TEST(Priorities, EachGetsLessOfANodeThanTheOneAboveAndAllFitInItsMemory) {
  using node::JobShare;
  EXPECT_EQ(JobShare::of(0, std::array{0, 5}).stride, 7);
  EXPECT_EQ(JobShare::of(0, std::array{0, 0, 0, 0, 5}).stride, 28);
  EXPECT_EQ(JobShare::of(3, std::array{3, 3, 3}).stride, 1);
  for (const std::vector<std::int32_t>& all : std::vector<std::vector<std::int32_t>>{
           {1, 0}, {2, 1, 1, 0}, {1, 1, 1, 1, 1, 1, 1, 1, 0}, {9, 8, 7, 6, 5, 4, 3, 2, 1}}) {
    double memory = 0;
    int before = 1;
    for (const std::int32_t priority : all) {
      const JobShare share = JobShare::of(priority, all);
      EXPECT_EQ(share.stride == 1, priority == all[0]);
      EXPECT_GE(share.stride, std::exchange(before, share.stride));
      EXPECT_LE(share.stride, 256);
      memory += 1 / share.memory_divisor;
    }
    EXPECT_LE(memory, 1 + 1e-9);
  }
}

}  // namespace
}  // namespace tidewright::control
