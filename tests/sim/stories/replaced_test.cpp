// A client beside a coordinator that was replaced while it slept, and wakes cut off from etcd and the others.
#include "control/health.hpp"
#include "sim/cluster/begun.hpp"
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t nodes = 5, sleepers = 3;  // the coordinator sleeps with the holders of its job

// What the first coordinator knows: one job, which its successor deletes before it takes another.
struct Past {
  job::Submission submission = plain_scenario({"a"}).errands[0].job.submission;
  control::JobKey key{"nightly", "fingerprint"};
  client::Client::Snapshot deleted;
  JobId later = 0;
};

void beside_the_replaced(Duration awake_for,
                         const std::function<void(client::Client&, const Past&)>& script) {
  World world(1);
  begin_in(world.registry);
  Cluster cluster(world, {});
  for (std::size_t node = 0; node < nodes; ++node) {
    const std::string host = fmt::format("h{}", node);
    cluster.add({.address = host + ":1", .host = host, .field_memory_bytes = MiB});
    if (node < sleepers) cluster.start(node);
  }
  Past past;
  User beside(world, cluster, "beside", [&](client::Client& client) { script(client, past); });
  User user(world, cluster, "user", [&](client::Client& client) {
    sleep(client, 5s);
    const JobId first = client.submit(past.submission, {}, past.key).value();
    ASSERT_EQ(client.wait(first, [](const auto&) { return true; }).value().state, control::JobState::done);
    past.deleted = client.snapshot(first).value();
    for (std::size_t node = sleepers; node < nodes; ++node) cluster.start(node);
    sleep(client, 10s);
    EXPECT_EQ(client.submit(past.submission, {}, past.key), first);
    EXPECT_EQ(client.submit_backed_up(first + 1, past.deleted.job, past.deleted.status), first);
    EXPECT_EQ(control::doubt_about_jobs(client.cluster_status().value()), "");
    ASSERT_LT(client.confirmed_nodes().value().view.coordinator, sleepers);
    const auto cut_off = [&](std::size_t machine) {
      world.registry.cut_off.insert(machine);
      for (std::size_t node = sleepers; node < nodes; ++node) {
        world.fabric.cut(machine, cluster.machine(node).number);
        world.fabric.cut(cluster.machine(node).number, machine);
      }
    };
    cut_off(beside.machine().number);
    for (std::size_t node = 0; node < sleepers; ++node) {
      cluster.machine(node).running()->loop.pause();
      cut_off(cluster.machine(node).number);
    }
    sleep(client, 30s);
    ASSERT_TRUE(client.erase(first));
    past.later = client.submit(past.submission).value();
    for (std::size_t node = 0; node < sleepers; ++node) cluster.machine(node).running()->loop.resume();
    sleep(client, awake_for);
    beside.start();
    while (!beside.finished()) sleep(client, 1s);
  });
  user.start();
  EXPECT_TRUE(world.run_until([&] { return user.finished(); }, 20min));
  world.end();
  EXPECT_TRUE(beside.finished());
}

class Replaced : public testing::TestWithParam<Duration> {};

TEST_P(Replaced, ItsListOfJobsIsInDoubt) {
  beside_the_replaced(GetParam(), [](client::Client& client, const Past&) {
    const control::ClusterStatus told = client.cluster_status().value();
    EXPECT_NE(told.trouble, "");
    EXPECT_NE(control::doubt_about_jobs(told), "");
  });
}

TEST_P(Replaced, AKeyGivesNoDeletedJob) {
  beside_the_replaced(GetParam(), [](client::Client& client, const Past& past) {
    EXPECT_FALSE(client.submit(past.submission, {}, past.key));
  });
}

TEST_P(Replaced, ARestoreFindsNoDeletedCopy) {
  beside_the_replaced(GetParam(), [](client::Client& client, const Past& past) {
    EXPECT_FALSE(client.submit_backed_up(past.later + 1, past.deleted.job, past.deleted.status));
  });
}

TEST_P(Replaced, NoNodesAreChosenFromItsView) {
  beside_the_replaced(GetParam(),
                      [](client::Client& client, const Past&) { EXPECT_FALSE(client.confirmed_nodes()); });
}

INSTANTIATE_TEST_SUITE_P(JustAndLongAwake, Replaced, testing::Values<Duration>(1ms, 20s));

}  // namespace
}  // namespace tidewright::sim
