// A job that has nothing to step takes no place from one that has, and none is passed over for good.
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

void submit(Cluster& cluster, JobId id, std::uint32_t legs, std::int32_t priority, std::uint32_t copies = 2) {
  job::Job job = Cluster::make_job(1, legs);
  job.priority = priority;
  job.copies = copies;
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Submit{id, job})));
}

TEST(Places, JobsThatAwaitAThirdCopyTakeNoneAndEndWhenItCanBeMade) {
  Cluster cluster(3);
  for (JobId id = 1; id <= 20; ++id) submit(cluster, id, 20, 0, 3);
  const NodeId lost = cluster.other(0);
  cluster.nodes[lost].machine->kill();
  cluster.world.run_for(2s);
  submit(cluster, 100, 2, 0);
  ASSERT_TRUE(cluster.await(100, JobState::done, 60s));
  cluster.world.run_for(20s);
  EXPECT_TRUE(cluster.nodes[cluster.view().coordinator].tracer->activities().empty());
  for (JobId id = 1; id <= 20; ++id) {
    EXPECT_EQ(cluster.status(id).state, JobState::paused) << id;
    EXPECT_EQ(cluster.status(id).share_done, 1) << id;
  }
  cluster.start(lost);
  for (JobId id = 1; id <= 20; ++id) {
    ASSERT_TRUE(cluster.await(id, JobState::done, 30s)) << id;
    EXPECT_EQ(cluster.least_copies(id, 1, 20), 3);
  }
}

TEST(Places, LaterJobsDoNotStarveOneThatWasSetAside) {
  Cluster cluster(3);
  for (JobId id = 1; id <= 10; ++id) {
    cluster.nodes[1].tracer->troubles[id] = {Error::Kind::unavailable, "cannot read winds.nc"};
    submit(cluster, id, 30, 0);
  }
  cluster.world.run_for(1s);
  for (JobId id = 11; id <= 80; ++id) submit(cluster, id, 30, 0);
  cluster.nodes[1].tracer->troubles.clear();
  ASSERT_TRUE(cluster.await(10, JobState::done, 50s));
  EXPECT_EQ(cluster.status(80).state, JobState::queued);
}

void submit_without_wind(Cluster& cluster, JobId first, JobId last) {
  for (JobId id = first; id <= last; ++id) {
    cluster.nodes[1].tracer->troubles[id] = {Error::Kind::unavailable, "cannot read winds.nc"};
    submit(cluster, id, 100, 0);
  }
  cluster.world.run_for(1s);
}

TEST(Places, JobsWhoseInputIsBackKeepToEightAndPushOutNoLowerOne) {
  Cluster cluster(3);
  submit_without_wind(cluster, 1, 8);
  for (JobId id = 9; id <= 17; ++id) submit(cluster, id, 30, id < 17 ? 0 : -1);
  cluster.world.run_for(1s);
  cluster.nodes[1].tracer->troubles.clear();
  cluster.world.run_for(1s);
  for (JobId id = 1; id <= 17; ++id)
    EXPECT_EQ(cluster.status(id).state, id <= 8 || id == 17 ? JobState::running : JobState::queued) << id;
  EXPECT_TRUE(cluster.await(16, JobState::done, 2min));
}

TEST(Places, OneThatWasSetAsideAndFindsNoPlaceIsQueued) {
  Cluster cluster(3);
  submit_without_wind(cluster, 1, 9);
  ASSERT_EQ(cluster.status(9).state, JobState::paused);
  cluster.nodes[1].tracer->troubles.clear();
  cluster.world.run_for(17s);
  EXPECT_EQ(cluster.status(9).state, JobState::queued);
  EXPECT_EQ(cluster.status(9).reason, "earlier jobs are being traced");
  EXPECT_TRUE(cluster.await(9, JobState::done, 2min));
}

TEST(Places, SubmissionsThatComeTogetherKeepToTheLimitOfUnfinishedJobs) {
  Cluster cluster(2);
  const job::Job job = Cluster::make_job(1, 10000);
  for (JobId id = 1; id <= 995; ++id) submit(cluster, id, 10000, 0);
  for (JobId id = 996; id <= 1015; ++id) cluster.send(cluster.view().coordinator, ask::Submit{id, job});
  cluster.world.run_for(1s);
  int taken = 0;
  for (JobId id = 996; id <= 1015; ++id)
    taken += std::holds_alternative<Accepted>(cluster.ask(ask::Submit{id, job})) ? 1 : 0;
  EXPECT_EQ(taken, 5);
}

}  // namespace
}  // namespace tidewright::control
