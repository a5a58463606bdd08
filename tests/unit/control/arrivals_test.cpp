// A moved cluster, some of whose nodes are late.
#include "control/health.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control {
namespace {

using namespace losses;

void start_moved(Cluster& cluster, std::size_t index, std::uint32_t nodes_expected,
                 const std::vector<JobId>& deleted = {}) {
  Cluster::Node& node = cluster.nodes[index];
  sim::Process& process = node.machine->start();
  node.store = &process.host<store::Store>(process.platform(), node.cluster_id);
  node.tracer = &process.host<PretendTracer>(process.clock, *node.store);
  process.host<Control>(process.platform(), membership::Member{node.machine->address, "host0"}, *node.store,
                        *node.tracer, Control::EtcdFault(), std::vector<job::Crash>(),
                        Renewal{.nodes_expected = nodes_expected, .deleted = deleted},
                        [] { return EtcdRoom(); });
}

void move(Cluster& cluster, std::uint32_t nodes_expected, const std::vector<JobId>& deleted = {}) {
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node)
    start_moved(cluster, node, nodes_expected, deleted);
  ASSERT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 10s));
}

TEST(Arrivals, ARestartingNodeDoesNotProlongTheWaitForALostOne) {
  Cluster cluster(4);
  const job::Digest digest = finish(cluster, 1);
  move(cluster, 5);
  const NodeId restless = cluster.other(0);
  for (int turn = 0; turn < 4; ++turn) {
    cluster.nodes[restless].machine->kill();
    start_moved(cluster, restless, 5);
    cluster.world.run_for(16s);
  }
  const Answer answer = cluster.ask(cluster.view().coordinator, ask::Status{1}).value().answer;
  ASSERT_TRUE(std::holds_alternative<JobStatus>(answer));
  EXPECT_EQ(std::get<JobStatus>(answer).digest, digest);
}

TEST(Arrivals, AJobThatWasDeletedIsNeitherServedNorErasedWhileNodesAreAwaited) {
  Cluster cluster(4);
  const job::Digest listed = finish(cluster, 1), other = finish(cluster, 2);
  move(cluster, 5, {1});
  cluster.world.run_for(90s);
  expect_done(cluster, 2, other);
  const Answer answer = cluster.ask(cluster.view().coordinator, ask::Status{1}).value().answer;
  ASSERT_TRUE(std::holds_alternative<Error>(answer));
  EXPECT_NE(std::get<Error>(answer).message.find("cannot tell"), std::string::npos);

  EXPECT_TRUE(
      std::holds_alternative<Accepted>(cluster.ask(ask::SetService{{}, membership::Service::forgotten})));
  expect_done(cluster, 1, listed);
}

TEST(Arrivals, NoReaderIsToldThatAJobIsUnfinishedWhileAnAwaitedNodeMayHaveItsEnd) {
  Cluster cluster(3);
  cluster.submit(1, shards, 100'000);
  cluster.world.run_for(3s);
  move(cluster, 5);
  cluster.world.run_for(70s);
  const auto read = [&](JobId id) { return cluster.ask(ask::Status{.job = id, .exact = true}); };
  EXPECT_NE(std::get<Error>(read(1)).message.find("cannot tell whether"), std::string::npos);
  EXPECT_FALSE(has_ended(cluster.status(1).state));

  cluster.submit(2, shards, 100'000);
  EXPECT_TRUE(std::holds_alternative<JobStatus>(read(2)));
  cluster.ask(ask::SetService{{}, membership::Service::forgotten});
  cluster.world.run_for(2s);
  EXPECT_TRUE(std::holds_alternative<JobStatus>(read(1)));
}

TEST(Arrivals, ANewRegistryDeniesNoJobAtFirstAndNeverOneThatWasSeen) {
  Cluster cluster(3);
  const auto kind_of_answer = [&](const ask::Status& question) {
    return std::get<Error>(cluster.ask(cluster.view().coordinator, question).value().answer).kind;
  };
  cluster.world.run_for(2s);
  EXPECT_EQ(kind_of_answer({.job = 1}), Error::Kind::unavailable);
  cluster.world.run_for(10s);
  EXPECT_EQ(kind_of_answer({.job = 1}), Error::Kind::bad_input);
  EXPECT_EQ(kind_of_answer({.job = 1, .seen = true}), Error::Kind::unavailable);

  finish(cluster, 1);
  cluster.ask(ask::Delete{1});
  EXPECT_EQ(kind_of_answer({.job = 1, .seen = true}), Error::Kind::bad_input);
}

TEST(Arrivals, NoJobIsDeniedAndNothingIsHealthyUntilAllHaveComeOrAreForgotten) {
  Cluster cluster(3);
  move(cluster, 5);
  cluster.world.run_for(90s);
  const auto ask_for_job = [&] {
    return std::get<Error>(cluster.ask(cluster.view().coordinator, ask::Status{1}).value().answer);
  };
  const auto health = [&] { return Health::of(std::get<ClusterStatus>(cluster.ask(ask::Cluster{}))); };
  EXPECT_EQ(ask_for_job().kind, Error::Kind::unavailable);
  EXPECT_NE(ask_for_job().message.find("2 of the 5 nodes have not come since the move"), std::string::npos);
  EXPECT_FALSE(health().is_healthy);

  EXPECT_TRUE(
      std::holds_alternative<Accepted>(cluster.ask(ask::SetService{{}, membership::Service::forgotten})));
  cluster.world.run_for(2s);
  EXPECT_EQ(ask_for_job().kind, Error::Kind::bad_input);
  EXPECT_TRUE(health().is_healthy);
}

}  // namespace
}  // namespace tidewright::control
