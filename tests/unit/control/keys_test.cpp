// At most one job has a key, whoever submits it and whenever.
#include "unit/control/losses.hpp"

namespace tidewright::control {
namespace {

using namespace losses;

ask::Submit with_key(JobId id, std::string fingerprint = "same") {
  return {
      .job = id, .definition = Cluster::make_job(shards, legs), .key = JobKey{"k", std::move(fingerprint)}};
}

JobId id_given(Cluster& cluster, const ask::Submit& submission) {
  const Answer answer = ask_all(cluster, submission);
  if (const auto* found = std::get_if<JobStatus>(&answer)) return found->id;
  return std::holds_alternative<Accepted>(answer) ? submission.job : 0;
}

TEST(Keys, SubmissionsThatRaceMakeOneJobThoughTheCoordinatorDies) {
  for (Duration delay = 0s; delay < 40ms; delay += 2ms) {
    Cluster cluster(3);
    cluster.world.run_for(10s);
    const NodeId coordinator = cluster.view().coordinator;
    for (const JobId id : {1, 2}) cluster.send(coordinator, with_key(id));
    cluster.world.run_for(delay);
    cluster.nodes[coordinator].machine->kill();
    const JobId id = id_given(cluster, with_key(3));
    for (const JobId again : {1, 2, 3}) EXPECT_EQ(id_given(cluster, with_key(again)), id);
    EXPECT_EQ(std::get<ClusterStatus>(cluster.ask(ask::Cluster{})).jobs.size(), 1U);
  }
}

TEST(Keys, OutliveTheRegistryAndGoWithTheirJob) {
  Cluster cluster(3);
  ASSERT_EQ(id_given(cluster, with_key(1)), 1U);
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  start_the_stopped(cluster);
  EXPECT_EQ(id_given(cluster, with_key(2)), 1U);
  EXPECT_TRUE(is_denied(ask_all(cluster, with_key(3, "other"))));
  ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1})));
  EXPECT_EQ(id_given(cluster, with_key(3, "other")), 3U);
}

}  // namespace
}  // namespace tidewright::control
