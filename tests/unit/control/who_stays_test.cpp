// Whether enough nodes would stay for a drain to begin.
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

using membership::Service;

TEST(WhoStays, ANodeThatIsAbsentForAMomentDoesNotEndADrain) {
  Cluster cluster(3);
  const auto address = [&](NodeId node) { return cluster.view().members[node].address; };
  const NodeId leaver = cluster.other(0), away = cluster.other(1);
  cluster.nodes[away].machine->kill();
  cluster.world.run_for(3s);

  const ask::SetService drain{{address(leaver)}, Service::draining};
  const Error not_now = std::get<Error>(cluster.ask(cluster.view().coordinator, drain).value().answer);
  EXPECT_EQ(not_now.kind, Error::Kind::unavailable);
  EXPECT_NE(not_now.message.find(address(away) + ") is absent"), std::string::npos) << not_now.message;
  EXPECT_EQ(cluster.view().members[leaver].service, Service::serving);

  const ask::SetService too_many{{address(leaver), address(away)}, Service::draining};
  EXPECT_NE(std::get<Error>(cluster.ask(too_many)).kind, Error::Kind::unavailable);

  cluster.start(away);
  cluster.world.run_for(3s);
  EXPECT_TRUE(std::holds_alternative<Accepted>(cluster.ask(drain)));
}

}  // namespace
}  // namespace tidewright::control
