// Many nodes to a core: every process waits long for its turn, and the busiest wait longest.
#include "control/bulletin.hpp"
#include "node/restraint.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

class Crowd {
 public:
  // In a mild one every alarm is late, but nobody starves.
  Crowd(Cluster& cluster, std::uint64_t seed, bool is_mild = false)
      : cluster_(cluster), dice_(seed), is_mild_(is_mild) {
    if (!is_mild) {
      cluster.world.conditions.registry.latency = 2s;
      cluster.world.conditions.registry.error_chance = 0.3;
    }
    for (NodeId node = 0; node < cluster.nodes.size(); ++node) wait_for_a_turn(node);
  }

  void disperse() {
    dispersed_ = true;
    cluster_.world.conditions.registry = {};
  }

  void freeze(NodeId node) {
    gone_.insert(node);
    cluster_.nodes[node].process().loop.pause();
  }
  void kill(NodeId node) {
    gone_.insert(node);
    cluster_.nodes[node].machine->kill();
  }

 private:
  void wait_for_a_turn(NodeId node) {
    if (dispersed_ || gone_.contains(node)) return;
    // The first turns are short, as a job takes a moment to load every node.
    const bool is_busy = !is_mild_ && ++turns_ > 10 * cluster_.nodes.size() &&
                         dice_.chance(node == cluster_.view().coordinator ? 0.2 : 0.005);
    cluster_.nodes[node].process().loop.pause();
    cluster_.world.after(is_busy ? dice_.between(2s, 12s) : dice_.between(50ms, 600ms), [this, node] {
      if (gone_.contains(node)) return;
      cluster_.nodes[node].process().loop.resume();
      cluster_.world.after(5ms, [this, node] { wait_for_a_turn(node); });
    });
  }

  Cluster& cluster_;
  sim::Dice dice_;
  const bool is_mild_;
  std::set<NodeId> gone_;
  std::size_t turns_ = 0;
  bool dispersed_ = false;
};

std::size_t orders_in(const Cluster& cluster) {
  std::size_t orders = 0;
  for (const Cluster::Node& node : cluster.nodes) orders += node.tracer->orders.size();
  return orders;
}

TEST(Crowd, SlowsAJobDownButMovesNeitherTheLeadNorHomes) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    Cluster cluster(64, seed);
    cluster.submit(1, 64, 40);
    cluster.world.run_for(500ms);
    const Epoch epoch = epoch_of(cluster.view().version);
    Crowd crowd(cluster, seed);
    EXPECT_TRUE(cluster.await([&] { return cluster.least_copies(1, 64, 40) >= 2; }, 10min)) << seed;
    EXPECT_EQ(epoch_of(cluster.view().version), epoch) << seed;
    EXPECT_EQ(orders_in(cluster), 64U) << seed;
    crowd.disperse();
    cluster.world.run_for(15s);
    EXPECT_TRUE(cluster.await(1, JobState::done, 30s)) << seed;
  }
}

TEST(Crowd, LeavesNoPatienceBehindForLong) {
  Cluster cluster(48);
  Crowd crowd(cluster, 1);
  cluster.world.run_for(1min);
  crowd.disperse();
  cluster.world.run_for(3min);
  const NodeId victim = cluster.other(7);
  cluster.nodes[victim].process().loop.pause();
  EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(victim); }, 3s));
}

TEST(Crowd, DoesNotHideThatTheCoordinatorWasKilled) {
  for (const bool lasts : {false, true}) {
    Cluster cluster(64);
    cluster.submit(1, 64, 400);
    Crowd crowd(cluster, 1);
    cluster.world.run_for(1min);
    const NodeId victim = cluster.view().coordinator;
    crowd.kill(victim);
    if (!lasts) crowd.disperse();
    EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(victim); }, lasts ? 90s : 30s)) << lasts;
  }
}

TEST(Crowd, IsNotKeptUpByTheLastWordsOfACoordinatorThatHangs) {
  for (const bool lasts : {false, true}) {
    Cluster cluster(64);
    cluster.submit(1, 64, 400);
    Crowd crowd(cluster, 1);
    cluster.world.run_for(1min);
    const NodeId victim = cluster.view().coordinator;
    crowd.freeze(victim);
    if (!lasts) crowd.disperse();
    EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(victim); }, lasts ? 10min : 2min)) << lasts;
  }
}

TEST(Crowd, IsNotKeptUpByTheLastWordsOfNodesThatFellSilent) {
  Cluster cluster(64);
  Crowd crowd(cluster, 1);
  cluster.world.run_for(1min);
  for (std::size_t nth = 0; nth < 20; ++nth) crowd.freeze(cluster.other(3 * nth));
  crowd.disperse();
  EXPECT_TRUE(cluster.await([&] { return cluster.present() == 44; }, 2min));
}

TEST(Crowd, OfOtherProgramsLeavesASmallClusterQuickToFindItsFaults) {
  for (const bool coordinates : {false, true}) {
    Cluster cluster(9);
    cluster.submit(1, 9, 400);
    Crowd crowd(cluster, 1, true);
    cluster.world.run_for(1min);
    const NodeId victim = coordinates ? cluster.view().coordinator : cluster.other(4);
    crowd.freeze(victim);
    EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(victim); }, 45s)) << coordinates;
  }
}

TEST(Crowd, MakesANodeRestOnlyWhileItLasts) {
  node::Restraint restraint;
  platform::Instant now{};
  const auto rest_after = [&](Duration task) {
    restraint.note_task(task, task, now += 1min);
    return restraint.rest_left(now);
  };
  const auto ring = [&](int times, Duration late) {
    while (times-- > 0) restraint.note_lateness(late);
  };
  restraint.set_threads_on_machine(100);
  ring(50, 100ms);
  EXPECT_EQ(rest_after(10ms), 0s);
  ring(50, 1s);
  EXPECT_EQ(rest_after(10ms), 990ms);
  EXPECT_EQ(rest_after(1h), 2s);
  ring(25, 0s);
  EXPECT_EQ(rest_after(10ms), 0s);

  ring(50, 1s);
  restraint.set_threads_on_machine(8);  // its neighbours have come back with fewer
  EXPECT_EQ(rest_after(10ms), 0s);
}

}  // namespace
}  // namespace tidewright::control
