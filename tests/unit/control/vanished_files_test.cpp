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

}  // namespace
}  // namespace tidewright::control
