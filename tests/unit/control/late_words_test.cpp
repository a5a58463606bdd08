// What the coordinator makes of a request that comes late.
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

using membership::Service;

TEST(LateWords, ACopyOfAnEarlierUndoEndsNoDrain) {
  Cluster cluster(4);
  const NodeId node = cluster.other(0);
  const auto set = [&](Service service) {
    ask::SetService change{{cluster.view().members[node].address}, service, 0};
    change.before = std::get<Outdated>(cluster.ask(change)).before;
    for (int copy = 0; copy < 2; ++copy) EXPECT_TRUE(std::holds_alternative<Accepted>(cluster.ask(change)));
    return change;
  };
  const ask::SetService undo = set(Service::serving);
  set(Service::draining);
  EXPECT_TRUE(std::holds_alternative<Outdated>(cluster.ask(undo)));
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.view().members[node].service, Service::draining);
}

}  // namespace
}  // namespace tidewright::control
