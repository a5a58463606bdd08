// The coordinator of over 128 nodes is no home, and takes no part in a cut.
#include "sim/stories/operator.hpp"
#include "traversal/work.hpp"
#include "unit/supply/wind_files.hpp"

namespace tidewright::sim {
namespace {

// The tasks that the coordinator was given, as a share of a mean node's.
double coordinators_share(std::size_t nodes, std::function<void(const Stage&, NodeId)> half_way = {}) {
  static const supply::WindFiles files(1, {1, 3, 10, 18});
  Scenario scenario = in_zones(nodes, 0);
  scenario.errands = {{.job = sample_job(fmt::format(R"(
      field = {{files = ['{}'], wind = ['u', 'v', 'w'], fastest = 1e6}}
      time = {{start = 1970-01-01T00:00:00Z, runtime = 4, step = 0.0625}}
      particles.count = 8000
      physics = {{name = "rk4"}}
      tuning = {{brick = [4, 4, 2], shard_size = 25, leg_steps = 32, pool_nodes = {}}})",
                                                     files.path(0).string(), nodes)),
                       .submitted_at = 3s}};
  scenario.costs = {.step_ns = 3e9 * static_cast<double>(nodes) / scenario.steps(), .task_max = 20ms};
  scenario.extra_time = 60s;
  double all = 0, its = 0;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.cluster.on_work = [&, stage](const traversal::Work& work) {
      if (!work.view) return;
      its += work.self == work.view->coordinator ? 1 : 0;
      if (++all == 2000 && half_way)
        stage.world.after(0s, [=, node = work.view->coordinator] { half_way(stage, node); });
    };
  }));
  EXPECT_GT(all, 2000);
  return its / all * static_cast<double>(nodes);
}

TEST(SparedCoordinator, SeedsAndStepsNothingInALargeCluster) { EXPECT_EQ(coordinators_share(130), 0); }

TEST(SparedCoordinator, WorksLikeAnyNodeInASmallOne) { EXPECT_GT(coordinators_share(40), 0.1); }

TEST(SparedCoordinator, ItsSuccessorHandsItsParticlesOn) {
  coordinators_share(130, [](const Stage& stage, NodeId node) { stage.cluster.machine(node).lose_power(); });
}

}  // namespace
}  // namespace tidewright::sim
