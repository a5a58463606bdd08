// Many nodes to a core: every process waits long for its turn, and the busiest wait longest.
#include "control/bulletin.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

class Crowd {
 public:
  Crowd(Cluster& cluster, std::uint64_t seed) : cluster_(cluster), dice_(seed) {
    cluster.world.conditions.registry.latency = 2s;
    cluster.world.conditions.registry.error_chance = 0.3;
    for (NodeId node = 0; node < cluster.nodes.size(); ++node) wait_for_a_turn(node);
  }

  void disperse() {
    dispersed_ = true;
    cluster_.world.conditions.registry = {};
  }

 private:
  void wait_for_a_turn(NodeId node) {
    if (dispersed_) return;
    // The first turns are short, as a job takes a moment to load every node.
    const bool is_busy = ++turns_ > 10 * cluster_.nodes.size() &&
                         dice_.chance(node == cluster_.view().coordinator ? 0.2 : 0.005);
    cluster_.nodes[node].process().loop.pause();
    cluster_.world.after(is_busy ? dice_.between(2s, 12s) : dice_.between(50ms, 600ms), [this, node] {
      cluster_.nodes[node].process().loop.resume();
      cluster_.world.after(5ms, [this, node] { wait_for_a_turn(node); });
    });
  }

  Cluster& cluster_;
  sim::Dice dice_;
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
  Cluster cluster(16);
  Crowd crowd(cluster, 1);
  cluster.world.run_for(1min);
  crowd.disperse();
  cluster.world.run_for(3min);
  const NodeId victim = cluster.other(7);
  cluster.nodes[victim].process().loop.pause();
  EXPECT_TRUE(cluster.await([&] { return !cluster.view().alive(victim); }, 3s));
}

}  // namespace
}  // namespace tidewright::control
