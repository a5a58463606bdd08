#include "client/verifier.hpp"

#include "unit/store/cluster.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;

// The one shard is on nodes 0 and 2.
Verification verify_beside_a_hung_disk(NodeId hung, sim::Duration hang, sim::Duration limit) {
  store::Cluster cluster(4);
  cluster.keep_shard(0, 0);
  sim::Process& client = cluster.world.add_machine("client:0").start_client();
  cluster.machine(hung).running()->disk.freeze(hang);
  Verifier verifier(client.clock, client.network, {store::sample::id, 1, cluster.job.legs()},
                    {{0, {"n0:1"}}, {1, {"n1:1"}}, {2, {"n2:1"}}});
  EXPECT_TRUE(cluster.world.run_until([&] { return verifier.finished(); }, limit));
  return verifier.result();
}

TEST(Verifier, SoonDoesWithoutAHungDiskThatItDoesNotNeed) {
  const Verification found = verify_beside_a_hung_disk(1, 1h, 15s);
  EXPECT_TRUE(found.sound());
  EXPECT_EQ(found.silent, std::vector<std::string>{"n1:1"});
}

TEST(Verifier, WaitsAMinuteForOneThatItNeeds) {
  EXPECT_TRUE(verify_beside_a_hung_disk(2, 50s, 65s).sound());
  EXPECT_FALSE(verify_beside_a_hung_disk(2, 1h, 65s).sound());
}

TEST(Verifier, OutlastsResetsOfAHolderThatItNeeds) {
  store::Cluster cluster(4);
  cluster.keep_shard(0, 0);
  sim::Machine& machine = cluster.world.add_machine("client:0");
  sim::Process& client = machine.start_client();
  cluster.machine(2).running()->disk.freeze(30s);
  Verifier verifier(client.clock, client.network, {store::sample::id, 1, cluster.job.legs()},
                    {{0, {"n0:1"}}, {2, {"n2:1"}}});
  for (int resets = 0; resets < 5; ++resets) {
    cluster.world.run_for(3s);
    client.network.reset_connections();
  }
  EXPECT_TRUE(cluster.world.run_until([&] { return verifier.finished(); }, 40s));
  EXPECT_TRUE(verifier.result().sound());
}

}  // namespace
}  // namespace tidewright::client
