#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

TEST(VanishedFiles, HoldUpADrainWhileTheirJobLacksChunks) {
  Cluster cluster(3);
  cluster.submit(1, 6, 100);
  cluster.world.run_for(3s);
  cluster.ask(ask::Cancel{1});
  cluster.world.run_for(5s);
  for (Cluster::Node& node : cluster.nodes) {
    sim::Drive::Files files = node.machine->drive.files();
    std::erase_if(files, [](const auto& file) { return file.first.ends_with(".chunks"); });
    node.machine->drive.replace_with(files);
  }
  const std::vector leaving{cluster.view().members[cluster.other(0)].address};
  const auto hindrance = [&] {
    cluster.world.run_for(20s);
    return std::get<Departure>(cluster.ask(ask::Drained{leaving})).hindrance;
  };
  cluster.ask(ask::SetService{leaving, membership::Service::draining});
  EXPECT_NE(hindrance().find("cannot read some files"), std::string::npos);
  cluster.ask(ask::Delete{1});
  EXPECT_EQ(hindrance(), "");
}

TEST(VanishedFiles, OfADoneJobHoldUpADrainAfterARestartUntilTheyAreBack) {
  Cluster cluster(3);
  cluster.submit(1, 6, 4);
  cluster.world.run_for(20s);
  ASSERT_EQ(cluster.status(1).state, JobState::done);
  std::vector<sim::Drive::Files> before;
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    cluster.nodes[node].machine->kill();
    sim::Drive::Files files = before.emplace_back(cluster.nodes[node].machine->drive.files());
    std::erase_if(files, [](const auto& file) { return file.first.ends_with(".chunks"); });
    cluster.nodes[node].machine->drive.replace_with(files);
  }
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    cluster.start(node);
    cluster.nodes[node].tracer->skew = 1;  // so it cannot be traced again
  }
  cluster.world.run_for(20s);
  const std::vector leaving{cluster.view().members[cluster.other(0)].address};
  const auto hindrance = [&] {
    cluster.world.run_for(120s);
    return std::get<Departure>(cluster.ask(ask::Drained{leaving})).hindrance;
  };
  cluster.ask(ask::SetService{leaving, membership::Service::draining});
  EXPECT_NE(hindrance().find("lacks chunks"), std::string::npos);
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    sim::Drive::Files files = cluster.nodes[node].machine->drive.files();
    files.merge(before[node]);
    cluster.nodes[node].machine->drive.replace_with(files);
  }
  EXPECT_EQ(hindrance(), "");
  EXPECT_EQ(cluster.status(1).state, JobState::done);
}

}  // namespace
}  // namespace tidewright::control
