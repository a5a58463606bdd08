// A disk whose reads are slow costs only the time that they take.
#include "store/messages.hpp"
#include "unit/store/cluster.hpp"

namespace tidewright::store {
namespace {

struct SlowReads : testing::Test, platform::Network::Receiver {
  SlowReads() {
    cluster.job = sample::make_job(40, 40, 100);
    cluster.keep_shard(0, 0);
    cluster.world.conditions.disk.latency = 40s;
  }
  void on_frame(platform::Peer, ByteView frame) override { reply = std::get<Slices>(*decode_message(frame)); }
  void on_broken(platform::Peer) override {}

  Cluster cluster{4};
  std::optional<Slices> reply;
};

TEST_F(SlowReads, AreNotHeldAgainstTheNodeThatTheChunkIsFor) {
  bool sent = false;
  cluster.world.fabric.tap = [&](auto, auto, auto, Bytes& frame) {
    sent |= frame.size() > KiB;
    return true;
  };
  cluster[0].copy({sample::id, 0, 0, 1, 1});
  cluster.world.run_for(10s);
  cluster.world.conditions.disk.latency = 1ms;
  cluster.world.run_for(1min);
  EXPECT_TRUE(sent);
  EXPECT_EQ(cluster.holders({sample::id, 0, 0}), (Nodes{0, 1, 2}));
}

TEST_F(SlowReads, MakeRepliesShort) {
  sim::Process& client = cluster.world.add_machine("client:1").start_client();
  client.network.listen(platform::Channel::store, *this);
  for (const auto& [latency, legs] : {std::pair(1000ms, 8U), std::pair(1ms, 100U)}) {
    cluster.world.conditions.disk.latency = latency;
    reply.reset();
    send(client.network, client.network.peer("n0:1"), ReadSlices{1, sample::id, 0, 0, 100, 0, 1});
    ASSERT_TRUE(cluster.world.run_until([&] { return reply.has_value(); }, 1min));
    EXPECT_EQ(reply->end_leg, legs);
    EXPECT_EQ(reply->legs.size(), legs);
  }
}

}  // namespace
}  // namespace tidewright::store
