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

// As a client sends it, once it has been told the nodes' serials.
ask::SetService change_of(Cluster& cluster, NodeId node, Service service) {
  ask::SetService change{{cluster.view().members[node].address}, service, 0};
  change.before = std::get<Outdated>(cluster.ask(change)).before;
  return change;
}

TEST(WhoStays, ADrainThatWasTakenIsNotRefusedWhenItIsRepeated) {
  Cluster cluster(3);
  const ask::SetService drain = change_of(cluster, cluster.other(0), Service::draining);
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(drain)));
  cluster.nodes[cluster.other(1)].machine->kill();
  cluster.world.run_for(3s);
  EXPECT_TRUE(std::holds_alternative<Accepted>(cluster.ask(drain)));
}

TEST(WhoStays, AForgetThatHasEndedADrainIsNotRefusedWhenItsNodeComesBack) {
  Cluster cluster(3);
  const NodeId leaver = cluster.other(0);
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(change_of(cluster, leaver, Service::draining))));
  const auto restart_after = [&](const std::function<void()>& meanwhile) {
    cluster.nodes[leaver].machine->kill();
    cluster.world.run_for(3s);
    meanwhile();
    cluster.start(leaver);
    cluster.world.run_for(3s);
  };
  ask::SetService forget;
  restart_after([&] { forget = change_of(cluster, leaver, Service::forgotten); });
  EXPECT_TRUE(std::holds_alternative<Error>(cluster.ask(forget)));  // it was not taken in time
  EXPECT_EQ(cluster.view().members[leaver].service, Service::draining);

  restart_after([&] { EXPECT_TRUE(std::holds_alternative<Accepted>(cluster.ask(forget))); });
  EXPECT_EQ(cluster.view().members[leaver].service, Service::serving);
  EXPECT_TRUE(std::holds_alternative<Accepted>(cluster.ask(forget)));
  forget.before = 0;  // a new command
  EXPECT_TRUE(std::holds_alternative<Error>(cluster.ask(forget)));
}

}  // namespace
}  // namespace tidewright::control
