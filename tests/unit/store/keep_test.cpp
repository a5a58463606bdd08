#include "store/messages.hpp"
#include "unit/store/cluster.hpp"

namespace tidewright::store {
namespace {

using membership::Standing;

constexpr ChunkKey first = {sample::id, 0, 0}, second = {sample::id, 0, 1};

std::string trouble(Store& store, Error::Kind kind) {
  const auto troubles = store.troubles();
  const auto found = troubles.find(sample::id);
  return found != troubles.end() && found->second.kind == kind ? found->second.message : "";
}

TEST(Keep, IsDoneOnlyWhenSyncedOnTwoHosts) {
  Cluster cluster(8, 2);
  ASSERT_TRUE(cluster.keep(1, first));
  EXPECT_EQ(cluster.durable_on(first), (Nodes{1, 5}));
  ASSERT_TRUE(cluster.keep(1, second));
  Tally tally = sample::checkpoint(cluster.job, second).tally;
  tally.bytes = sample::chunk(cluster.job, second)->size();
  EXPECT_EQ(cluster[5].holdings(), (std::vector<Holding>{{sample::id, 0, 0, 2, tally}}));
}

TEST(Keep, ChunksThatArriveTogetherShareASync) {
  Cluster cluster(2);
  cluster.job = sample::make_job(10, 10, 100);
  cluster.world.conditions.disk.sync_latency = 100ms;
  for (std::uint32_t leg = 0; leg < 100; ++leg) cluster.begin_keep(0, {sample::id, 0, leg});
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.kept.size() == 100; }, 1s));
}

TEST(Keep, TheSameChunkFromTwoHomesIsStoredOnce) {
  Cluster cluster(2);
  cluster.begin_keep(0, first);
  cluster.begin_keep(1, first);
  cluster.world.run_for(1s);
  ASSERT_TRUE(cluster.keep(0, first));
  EXPECT_LT(cluster.drive(1).used_bytes(), sample::chunk(cluster.job, first)->size() + 100);
}

TEST(Keep, ALargeChunkIsCheckedBeforeItIsStored) {
  Cluster cluster(2);
  cluster.job = sample::make_job(5000, 5000);
  const SharedBytes chunk = sample::chunk(cluster.job, first);
  ASSERT_GT(chunk->size(), 256 * KiB);
  const Ticket ticket = {1, first, read_header(*chunk)->fingerprint, std::uint32_t(chunk->size())};
  platform::Network& network = cluster.machine(0).running()->network;
  Bytes damaged = *chunk;
  damaged[damaged.size() / 2] ^= std::byte{1};
  send_chunk(network, network.peer("n1:1"), ticket, SharedView(damaged));
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.holders(first), Nodes{});
  ASSERT_TRUE(cluster.keep(0, first, 1s));
  EXPECT_EQ(cluster.durable_on(first), (Nodes{0, 1}));
}

TEST(Keep, ALargeChunkTravelsAndIsStoredPacked) {
  Cluster cluster(2);
  cluster.job = sample::make_job(2000, 2000);
  cluster.job.timeline.record_every = 2;
  const std::size_t plain_bytes = sample::chunk(cluster.job, first)->size();
  cluster.job.plan.packs_slices = true;
  const SharedBytes chunk = sample::chunk(cluster.job, first);
  const Ticket ticket = {1, first, read_header(*chunk)->fingerprint, std::uint32_t(chunk->size())};
  platform::Network& network = cluster.machine(0).running()->network;
  const SharedView packed(chunk);
  for (const std::size_t at : {std::size_t{0}, std::size_t{5}, packed.size() / 2, packed.size() - 1}) {
    Bytes damaged(packed.view().begin(), packed.view().end());
    damaged[at] ^= std::byte{1};
    send_chunk(network, network.peer("n1:1"), ticket, SharedView(damaged));
    send_chunk(network, network.peer("n1:1"), ticket, packed.keep(packed.view().first(at)));
  }
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.holders(first), Nodes{});

  const std::uint64_t sent_before = network.bytes_sent();
  ASSERT_TRUE(cluster.keep(0, first, 1s));
  EXPECT_EQ(cluster.durable_on(first), (Nodes{0, 1}));
  EXPECT_LT(network.bytes_sent() - sent_before, plain_bytes / 2);
  EXPECT_LT(cluster.drive(1).used_bytes(), plain_bytes / 2);
}

TEST(Keep, GoesRoundAPartnerThatIsLostWhileItsChunkIsOnItsWay) {
  Cluster cluster(3);
  cluster.job = sample::make_job(5000, 5000);
  for (const NodeId lost : {1, 2}) {
    const ChunkKey key = {sample::id, 0, lost};
    cluster.begin_keep(0, key);
    cluster.machine(lost).kill();
    cluster.set_standing(lost, Standing::absent);
    ASSERT_TRUE(cluster.await(key, 2s));
    EXPECT_EQ(cluster.durable_on(key), (Nodes{0, NodeId(3 - lost)}));
    cluster.start(lost);
  }
}

TEST(Keep, GoesRoundAPartnerThatFailsInAnyWay) {
  const std::function<void(Cluster&)> faults[] = {
      [](Cluster& cluster) { cluster.machine(4).kill(); },
      [](Cluster& cluster) { cluster.machine(4).lose_power(); },
      [](Cluster& cluster) { cluster.machine(4).running()->loop.pause(); },
      [](Cluster& cluster) {
        cluster.world.fabric.cut(cluster.machine(4).number, cluster.machine(0).number);
      },
      [](Cluster& cluster) { cluster.drive(4).capacity_bytes = 0; },
      [](Cluster& cluster) { cluster.drive(4).sync_failure_chance = 1; },
  };
  for (const auto& fault : faults) {
    SCOPED_TRACE(&fault - faults);
    Cluster cluster(8);
    fault(cluster);
    ASSERT_TRUE(cluster.keep(0, first, 1300ms));
    ASSERT_TRUE(cluster.keep(0, second));
    EXPECT_EQ(cluster.durable_on(second), (Nodes{0, 2}));
    EXPECT_TRUE(cluster[0].troubles().empty());
  }
}

TEST(Keep, ReturnsToAPartnerThatWakes) {
  Cluster cluster(8);
  cluster.machine(4).running()->loop.pause();
  ASSERT_TRUE(cluster.keep(0, first, 2s));
  cluster.machine(4).running()->loop.resume();
  cluster.world.run_for(2s);
  ASSERT_TRUE(cluster.keep(0, second));
  EXPECT_EQ(cluster.holders(second), (Nodes{0, 4}));
}

TEST(Keep, WaitsForASlowDiskButNotForAStalledOne) {
  Cluster cluster(8);
  cluster.world.conditions.disk.sync_latency = 1s;
  ASSERT_TRUE(cluster.keep(0, first, 5s));
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.holders(first), (Nodes{0, 4}));

  cluster.world.conditions.disk.sync_latency = 2ms;
  cluster.machine(5).running()->disk.slow_down(1e6);
  ASSERT_TRUE(cluster.keep(1, second, 4s));
  EXPECT_EQ(cluster.durable_on(second), (Nodes{1, 3}));
}

TEST(Keep, APartnerThatFallsBehindGetsFewLargeChunks) {
  constexpr std::uint32_t shards = 60;
  Cluster cluster(8);
  cluster.job = sample::make_job(shards * 5000, 5000);
  cluster.machine(4).running()->disk.slow_down(300);
  for (std::uint32_t shard = 0; shard < shards; ++shard) {
    cluster.begin_keep(0, {sample::id, shard, 0});
    cluster.world.run_for(30ms);
  }
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.kept.size() == shards; }, 5s));
  EXPECT_LE(cluster[4].holdings().size(), shards / 8);
  EXPECT_EQ(cluster[2].holdings().size() + cluster[4].holdings().size() + cluster[6].holdings().size(),
            shards);
}

TEST(Keep, SendsALostChunkAgain) {
  Cluster cluster(2);
  int dropped = 0;
  cluster.world.fabric.tap = [&](auto, auto, auto, Bytes& frame) {
    return frame.size() < KiB || ++dropped > 1;
  };
  EXPECT_TRUE(cluster.keep(0, first, 1s));
  EXPECT_EQ(dropped, 2);
}

TEST(Keep, UsesTwoOtherNodesWhileItsOwnDiskFails) {
  Cluster cluster(8);
  cluster.drive(0).sync_failure_chance = 1;
  ASSERT_TRUE(cluster.keep(0, first));
  EXPECT_EQ(cluster.holders(first), (Nodes{2, 4}));
  EXPECT_NE(cluster[0].health().fault, "");

  cluster.drive(0).sync_failure_chance = 0;
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster[0].health().fault, "");
  ASSERT_TRUE(cluster.keep(0, second));
  EXPECT_EQ(cluster.durable_on(second), (Nodes{0, 4}));
}

TEST(Keep, FullDisksAreTroubleUntilThereIsRoom) {
  Cluster cluster(3);
  cluster.drive(1).capacity_bytes = cluster.drive(2).capacity_bytes = 50 * KiB;
  int changes = 0;
  cluster[0].on_change([&] { changes += !cluster[0].troubles().empty(); });
  EXPECT_FALSE(cluster.keep(0, first, 30s));
  EXPECT_NE(trouble(cluster[0], Error::Kind::unavailable).find("n2:1: its disk is full"), std::string::npos);
  EXPECT_EQ(changes, 1);

  cluster.drive(2).capacity_bytes = GiB;
  EXPECT_TRUE(cluster.await(first, 2s));
  cluster.world.run_for(300ms);
  EXPECT_TRUE(cluster[0].troubles().empty());
}

TEST(Keep, TheOnlyOtherDiskWithRoomIsFoundAmongMany) {
  for (const bool by_quota : {false, true}) {
    for (const NodeId spared : {25, 55, 85, 115}) {
      Cluster cluster(120);
      cluster.world.conditions.disk.latency = 40ms;
      for (NodeId node = 1; node < 120; ++node) {
        if (node != spared) cluster.drive(node).capacity_bytes = 0;
        cluster.drive(node).hides_fullness = by_quota;
      }
      EXPECT_TRUE(cluster.keep(0, first, 60s)) << spared << (by_quota ? " by quota" : "");
    }
  }
}

TEST(Keep, ADiskThatChunksHaveFilledSaysSo) {
  Cluster cluster(3);
  cluster.job = sample::make_job(400, 400, 8);
  cluster.drive(1).capacity_bytes = 128 * MiB + 100 * KiB;
  cluster.keep_shard(0, 0);
  EXPECT_EQ(cluster.holders(first), (Nodes{0, 1}));
  EXPECT_EQ(cluster.holders({sample::id, 0, 7}), (Nodes{0, 2}));
  EXPECT_EQ(cluster[1].health().fault, "its disk is full");
  cluster.drive(1).capacity_bytes = GiB;
  EXPECT_EQ(cluster[1].health().fault, "");
}

TEST(Keep, AHomeCutOffFromTheOtherHostGoesOnWithTwoDisksOfItsOwn) {
  Cluster cluster(3, 2);
  cluster.world.fabric.cut(cluster.machine(0).number, cluster.machine(2).number);
  ASSERT_TRUE(cluster.keep(0, first, 4s));
  EXPECT_EQ(cluster.durable_on(first), (Nodes{0, 1}));
}

TEST(Keep, ALoneNodeWaitsForAnother) {
  Cluster cluster(2);
  cluster.machine(1).kill();
  cluster.set_standing(1, Standing::absent);
  EXPECT_FALSE(cluster.keep(0, first, 5s));
  EXPECT_NE(trouble(cluster[0], Error::Kind::unavailable).find("start another node"), std::string::npos);
  cluster.start(1);
  EXPECT_TRUE(cluster.await(first, 1s));
}

TEST(Keep, ACopyOnADiskThatWasSinceWipedDoesNotCount) {
  Cluster cluster(2);
  cluster.drive(0).capacity_bytes = 0;
  EXPECT_FALSE(cluster.keep(0, first, 1s));
  cluster.machine(1).kill();
  cluster.drive(1).replace_with({});
  cluster.start(1);
  cluster.drive(0).capacity_bytes = GiB;
  ASSERT_TRUE(cluster.await(first, 3s));
  EXPECT_EQ(cluster.durable_on(first), (Nodes{0, 1}));
}

TEST(Keep, TwoDifferentChunksUnderOneKeyFailTheJob) {
  for (const sim::Duration apart : {0ms, 1000ms}) {
    for (const NodeId other_home : {0, 1}) {
      Cluster cluster(2);
      cluster.begin_keep(0, first);
      cluster.world.run_for(apart);
      cluster.begin_keep(other_home, first, 1);
      EXPECT_FALSE(cluster.await(first, 5s));
      EXPECT_NE(trouble(cluster[other_home], Error::Kind::failure).find("trajectory 5 by step 20"),
                std::string::npos);
    }
  }
}

TEST(Keep, AStoppedJobNeverCallsBack) {
  Cluster cluster(2);
  cluster.begin_keep(0, first);
  cluster[0].stop(sample::id);
  EXPECT_FALSE(cluster.await(first, 5s));
}

TEST(Erase, FreesTheSpaceEvenInTheMiddleOfAWrite) {
  for (sim::Duration after = 0us; after < 6ms; after += 100us) {
    Cluster cluster(2);
    ASSERT_TRUE(cluster.keep(0, {sample::id + 1, 0, 0}));
    cluster.world.run_for(1s);
    const std::uint64_t others_bytes = cluster.bytes_beside_list(0);
    ASSERT_TRUE(cluster.keep(0, first));
    cluster.begin_keep(1, second);
    cluster.world.run_for(after);
    cluster[0].erase(sample::id);
    cluster.world.run_for(2s);
    EXPECT_EQ(cluster[0].jobs(), std::vector<JobId>{sample::id + 1});
    EXPECT_EQ(cluster[0].holdings().size(), 1);
    EXPECT_EQ(cluster.bytes_beside_list(0), others_bytes);
  }
}

// Whatever was promised must be on two drives, and whatever is in an inventory on that one.
TEST(Keep, PromisesHoldUnderRandomFaults) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(4, 1 + seed % 2, seed);
    cluster.job = sample::make_job(4, 4, 30);
    sim::Dice dice(seed);
    cluster.world.conditions.network.loss_chance = 0.1;
    cluster.world.conditions.network.reorder_chance = 0.1;
    for (std::uint32_t leg = 0; leg < cluster.job.legs(); ++leg) {
      const ChunkKey key = {sample::id, 0, leg};
      cluster[0].keep(key, sample::chunk(cluster.job, key), [&cluster, key] {
        EXPECT_GE(cluster.durable_on(key).size(), 2);
        cluster.kept.insert(key);
      });
      cluster.world.run_for(dice.any_scale(100us, 1s));
      const auto victim = static_cast<NodeId>(dice.below(4));
      cluster.drive(victim).sync_failure_chance = dice.one_of({0.0, 0.0, 0.5});
      cluster.drive(victim).capacity_bytes = dice.chance(0.2) ? 0 : GiB;
      if (victim != 0 && dice.chance(0.5)) {
        dice.chance(0.5) ? cluster.machine(victim).kill() : cluster.machine(victim).lose_power();
        cluster.start(victim);
      }
      for (std::uint32_t earlier = 0; earlier <= leg; ++earlier) {
        const ChunkKey held = {sample::id, 0, earlier};
        ASSERT_TRUE(std::ranges::includes(cluster.durable_on(held), cluster.holders(held)));
      }
    }
    for (NodeId node = 0; node < 4; ++node) {
      cluster.drive(node).sync_failure_chance = 0;
      cluster.drive(node).capacity_bytes = GiB;
    }
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.kept.size() == cluster.job.legs(); }, 30s));
  }
}

}  // namespace
}  // namespace tidewright::store
