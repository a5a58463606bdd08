// What the coordinator tells a client of the room on the disks.
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

void set_capacities(Cluster& cluster, const std::vector<std::uint64_t>& gibibytes) {
  for (std::size_t node = 0; node < gibibytes.size(); ++node)
    cluster.nodes[node].machine->drive.capacity_bytes = gibibytes[node] * GiB + 128 * MiB;  // the reserve
  cluster.world.run_for(5s);
}

DiskRoom room(Cluster& cluster, std::uint32_t copies) {
  return std::get<DiskRoom>(cluster.ask(ask::Room{copies}));
}

double free_gib(Cluster& cluster, std::uint32_t copies) {
  return static_cast<double>(room(cluster, copies).free_bytes) / GiB;
}

TEST(DiskRoom, CountsOnlyWhatCanHaveItsCopiesOnDifferentNodes) {
  Cluster cluster(4);
  set_capacities(cluster, {30, 30, 30, 30});
  EXPECT_NEAR(free_gib(cluster, 2), 60, 0.3);
  EXPECT_NEAR(free_gib(cluster, 3), 40, 0.3);
  set_capacities(cluster, {1000, 10, 10, 10});
  EXPECT_NEAR(free_gib(cluster, 2), 30, 0.4);
  EXPECT_NEAR(free_gib(cluster, 3), 15, 0.3);
}

TEST(DiskRoom, CountsOnANodeThatIsAwayUntilItIsForgotten) {
  Cluster cluster(4);
  set_capacities(cluster, {30, 30, 30, 30});
  sim::Machine& away = *cluster.nodes[cluster.other(0)].machine;
  away.kill();
  cluster.world.run_for(10s);
  EXPECT_NEAR(free_gib(cluster, 2), 60, 0.3);
  cluster.ask(ask::SetService{{away.address}, membership::Service::forgotten});
  EXPECT_NEAR(free_gib(cluster, 2), 45, 0.3);
}

TEST(DiskRoom, IsOwedToAJobWhileItRuns) {
  Cluster cluster(3);
  job::Job job = Cluster::make_job(2, 100);
  job.copies = 3;
  job.result_bytes = 2 * GiB;
  cluster.ask(ask::Submit{1, job});
  EXPECT_NEAR(static_cast<double>(room(cluster, 2).owed_bytes) / GiB, 3, 0.01);
  cluster.ask(ask::Cancel{1});
  EXPECT_EQ(room(cluster, 2).owed_bytes, 0U);
}

}  // namespace
}  // namespace tidewright::control
