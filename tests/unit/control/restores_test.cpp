// Which id a restored job gets, and what its former ids still mean.
#include "unit/control/losses.hpp"

namespace tidewright::control::losses {
namespace {

JobStatus done_elsewhere(JobId id, std::uint64_t results = 7) {
  return {.id = id, .state = JobState::done, .digest = job::Digest{results, 0}};
}

ask::Submit restoring(JobId drawn, const JobStatus& done) {
  return {.job = drawn, .definition = Cluster::make_job(shards, legs), .backed_up = done};
}

JobId restore(Cluster& cluster, JobId drawn, const JobStatus& done) {
  return std::get<JobStatus>(ask_all(cluster, restoring(drawn, done))).id;
}

TEST(Restores, AJobThatIsHereKeepsItsIdAndOneThatWasDeletedGetsAnother) {
  Cluster cluster(3);
  finish(cluster, 1);
  const JobStatus done = cluster.status(1);
  EXPECT_EQ(restore(cluster, 2, done), 1U);
  cluster.ask(ask::Delete{1});
  EXPECT_EQ(restore(cluster, 3, done), 3U);
  EXPECT_EQ(restore(cluster, 4, done), 3U);
  EXPECT_TRUE(is_denied(cluster.ask(ask::Status{1})));
  cluster.ask(ask::Cancel{3});
  EXPECT_EQ(restore(cluster, 5, done), 5U);
}

TEST(Restores, ThoseThatRaceOrOutliveEtcdAgreeOnOneId) {
  Cluster cluster(3);
  finish(cluster, 9);
  cluster.world.run_for(3s);
  for (const JobId drawn : {2, 3, 4})
    cluster.send(cluster.view().coordinator, restoring(drawn, done_elsewhere(1)));
  const JobId id = restore(cluster, 5, done_elsewhere(1));
  EXPECT_EQ(std::get<ClusterStatus>(cluster.ask(ask::Cluster{})).jobs.size(), 2U);

  cluster.world.run_for(3s);
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  start_the_stopped(cluster);
  EXPECT_EQ(restore(cluster, 6, done_elsewhere(1)), id);
}

TEST(Restores, AFormerIdServesOnlyForReadingAndOnlyWhileItIsUnambiguous) {
  Cluster cluster(3);
  ASSERT_EQ(restore(cluster, 2, done_elsewhere(1)), 2U);
  EXPECT_EQ(cluster.status(1).id, 2U);
  EXPECT_TRUE(is_denied(cluster.ask(ask::Delete{1})));
  EXPECT_TRUE(is_denied(cluster.ask(ask::Cancel{1})));
  ASSERT_EQ(restore(cluster, 3, done_elsewhere(1, 8)), 3U);
  EXPECT_TRUE(is_denied(cluster.ask(ask::Status{1})));
}

TEST(Restores, NoNoteOfAFormerIdEndsTheJob) {
  Cluster cluster(3);
  JobStatus done = done_elsewhere(100);
  for (JobId id = 1; id < 20; ++id) done.former_ids.push_back(id);
  ASSERT_EQ(restore(cluster, 200, done), 200U);
  for (const JobId id : {1, 100}) cluster.nodes[cluster.other(0)].store->bury(id);
  cluster.world.run_for(10s);
  EXPECT_TRUE(is_denied(cluster.ask(ask::Status{100})));
  const JobStatus status = cluster.status(200);
  EXPECT_EQ(status.state, JobState::paused);
  EXPECT_EQ(status.former_ids.size(), 20U);
  EXPECT_EQ(status.first_id(), 1U);
  EXPECT_EQ(status.former_ids.back(), 100U);
}

TEST(Restores, KeepTheFirstFormerIdAndTheLatest999) {
  for (const JobId last : {1000, 1001, 1005}) {
    Cluster cluster(3);
    JobStatus done = done_elsewhere(last);
    for (JobId id = 1; id < last; ++id) done.former_ids.push_back(id);
    ASSERT_EQ(restore(cluster, 2000, done), 2000U);
    for (const JobId id : {JobId{1}, JobId{2}, last}) cluster.nodes[cluster.other(0)].store->bury(id);
    cluster.world.run_for(10s);
    std::vector<JobId> kept{1};
    for (JobId id = last - 998; id <= last; ++id) kept.push_back(id);
    const JobStatus status = cluster.status(2000);
    EXPECT_EQ(status.state, JobState::paused);
    EXPECT_EQ(status.former_ids, kept);
  }
}

}  // namespace
}  // namespace tidewright::control::losses
