// A client that reaches a coordinator which is cut off from etcd and from the other nodes.
#include "client/results.hpp"
#include "sim/cluster/begun.hpp"
#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t nodes = 6;

void with_the_coordinator_cut_off(const std::function<void(Operator&)>& script) {
  operate(in_zones(nodes, 0), [&](Operator& it) {
    ASSERT_TRUE(it.await_done() && it.await_health());
    sleep(it.client, 5s);
    it.stage.world.registry.down = true;
    for (std::size_t node = 0; node < nodes; ++node)
      if (node != it.coordinator()) cut_link(it.stage, node, it.coordinator());
    sleep(it.client, 8s);
    script(it);
    it.stage.world.fabric.mend_all();
    it.stage.world.registry.down = false;
  });
}

TEST(CutOff, ItHidesNoCopiesThatTheClientCanReach) {
  with_the_coordinator_cut_off([](Operator& it) {
    const client::Verification found = client::Results::open(it.client, it.id).value().verify().value();
    EXPECT_EQ(found.chunks_missing + found.chunks_on_one_disk, 0U);
  });
}

TEST(CutOff, ItsWordThatANodeIsServingIsNotTaken) {
  with_the_coordinator_cut_off([](Operator& it) { EXPECT_FALSE(it.set({3}, membership::Service::serving)); });
}

// It has the highest epoch, and knows of neither the deletion nor the cancellation.
TEST(CutOff, ANodeThatMissedTheRegistrysGoingBackOverrulesNoEnd) {
  World world(1);
  begin_in(world.registry);
  Cluster cluster(world, {});
  for (std::size_t node = 0; node < 4; ++node) {
    const std::string host = fmt::format("h{}", node);
    cluster.add({.address = host + ":1", .host = host, .field_memory_bytes = MiB});
    cluster.start(node);
    cluster.idlers.insert(node);
  }
  User user(world, cluster, "user", [&](client::Client& client) {
    const auto restart = [&](std::size_t first_nodes) {
      for (std::size_t node = 0; node < first_nodes; ++node) cluster.machine(node).kill();
      for (std::size_t node = 0; node < first_nodes; ++node) cluster.start(node);
      sleep(client, 20s);
    };
    sleep(client, 5s);
    const job::Submission submission = plain_scenario({"a"}).errands[0].job.submission;
    const JobId deleted = client.submit(submission).value(), cancelled = client.submit(submission).value();
    const RegistryService::Backup backup = world.registry.backup();
    sleep(client, 5min);
    restart(4);
    cluster.machine(3).running()->loop.pause();
    for (std::size_t node = 0; node < 3; ++node) {
      world.fabric.cut(cluster.machine(3).number, cluster.machine(node).number);
      world.fabric.cut(cluster.machine(node).number, cluster.machine(3).number);
    }
    world.registry.go_back_to(backup);
    restart(3);
    sleep(client, 30s);
    ASSERT_TRUE(client.erase(deleted));
    ASSERT_TRUE(client.cancel(cancelled));
    world.registry.down = true;
    cluster.machine(3).running()->loop.resume();
    sleep(client, 10s);
    for (int times = 0; times < 3; ++times) {
      const std::vector<control::JobStatus> jobs = client.cluster_status().value().jobs;
      ASSERT_EQ(jobs.size(), 1U);
      EXPECT_EQ(jobs[0].state, control::JobState::cancelled);
      EXPECT_EQ(client.status(cancelled).value().state, control::JobState::cancelled);
      const Result<control::JobStatus> gone = client.status(deleted);
      EXPECT_TRUE(!gone && gone.error().kind == Error::Kind::bad_input);
    }
  });
  user.start();
  EXPECT_TRUE(world.run_until([&] { return user.finished(); }, 20min));
  world.end();
}

// The client's contacts are the first three nodes.
TEST(CutOff, ContactsThatMissedTheNewsOverruleNoEnd) {
  World world(1);
  begin_in(world.registry);
  Cluster cluster(world, {});
  for (std::size_t node = 0; node < 5; ++node) {
    const std::string host = fmt::format("h{}", node);
    cluster.add({.address = host + ":1", .host = host, .field_memory_bytes = MiB});
    cluster.start(node);
    cluster.idlers.insert(node);
  }
  JobId deleted{}, cancelled{};
  User user(world, cluster, "user", [&](client::Client& client) {
    sleep(client, 5s);
    const job::Submission submission = plain_scenario({"a"}).errands[0].job.submission;
    deleted = client.submit(submission).value(), cancelled = client.submit(submission).value();
    sleep(client, 10s);
    for (const std::size_t near : {0, 1, 2}) {
      world.registry.cut_off.insert(cluster.machine(near).number);
      for (const std::size_t far : {3, 4}) {
        world.fabric.cut(cluster.machine(near).number, cluster.machine(far).number);
        world.fabric.cut(cluster.machine(far).number, cluster.machine(near).number);
      }
    }
    sleep(client, 30s);
    ASSERT_TRUE(client.erase(deleted));
    ASSERT_TRUE(client.cancel(cancelled));
    sleep(client, 3s);
    world.registry.down = true;
    sleep(client, 10s);
  });
  User stranger(world, cluster, "stranger", [&](client::Client& client) {
    const std::vector<control::JobStatus> jobs = client.cluster_status().value().jobs;
    ASSERT_EQ(jobs.size(), 1U);
    EXPECT_EQ(jobs[0].state, control::JobState::cancelled);
    EXPECT_EQ(client.status(cancelled).value().state, control::JobState::cancelled);
    const Result<control::JobStatus> gone = client.status(deleted);
    EXPECT_TRUE(!gone && gone.error().kind == Error::Kind::bad_input);
  });
  for (User* each : {&user, &stranger}) {
    each->start();
    EXPECT_TRUE(world.run_until([&] { return each->finished(); }, 20min));
  }
  world.end();
}

}  // namespace
}  // namespace tidewright::sim
