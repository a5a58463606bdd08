// Evidence of damage spreads to its file and its disk, and deletes nothing.
#include "store/paper_files.hpp"
#include "unit/store/cluster.hpp"

namespace tidewright::store {
namespace {

constexpr ChunkKey leg(std::uint32_t number) { return {sample::id, 0, number}; }
const Deed deed{Bytes(100, std::byte{1}), Bytes(50, std::byte{2}), {Rank::done, 7}};

std::uint32_t legs_reported(Store& store, bool as_copies) {
  std::uint32_t legs = 0;
  for (const Holding& held : store.readable())
    if (held.synced || !as_copies) legs += held.end_leg - held.first_leg;
  return legs;
}

void read(Cluster& cluster, ChunkKey key) {
  bool answered = false;
  cluster[1].fetch_checkpoint(key, {}, [&](const auto&) { answered = true; });
  ASSERT_TRUE(cluster.world.run_until([&] { return answered; }, 1min));
}

struct Doubt : testing::Test {
  Doubt() {
    cluster.job = sample::make_job(400, 400, 400);
    cluster.keep_shard(0, 0);
    cluster.world.run_for(1s);
  }

  Cluster cluster{2};
};

TEST_F(Doubt, OneRuinedChunkHasItsWholeFileReadAgain) {
  for (const std::uint32_t number : {150, 250, 350}) cluster.damage(1, leg(number));
  const std::uint64_t bytes = cluster.bytes_beside_list(1);
  read(cluster, leg(250));
  EXPECT_EQ(legs_reported(cluster[1], true), 0);
  EXPECT_EQ(legs_reported(cluster[1], false), 399);
  cluster.world.run_for(10s);
  EXPECT_EQ(legs_reported(cluster[1], true), 397);
  EXPECT_EQ(cluster.bytes_beside_list(1), bytes);
}

TEST_F(Doubt, AScanTakesBackWhatItFindsRuined) {
  for (const std::uint32_t number : {250, 350}) cluster.damage(1, leg(number));
  cluster.tamper(1, [](Bytes& bytes) { bytes.pop_back(); });
  cluster.world.run_for(10s);
  EXPECT_EQ(legs_reported(cluster[1], true), 398);
}

TEST_F(Doubt, ADiskThatIsSlowToFailSoonCountsForNothingUntilItIsReadAgain) {
  cluster[1].file(sample::id, deed);
  cluster.world.run_for(1s);
  const auto usual = std::exchange(cluster.world.conditions.disk.latency, 2s);
  cluster.drive(1).unreadable = true;
  cluster.world.run_for(40s);
  EXPECT_EQ(legs_reported(cluster[1], true), 0);
  EXPECT_TRUE(!cluster[1].deeds().contains(sample::id) || cluster[1].deeds().at(sample::id).doubted);
  EXPECT_TRUE(cluster[1].health().fault.starts_with("its disk is failing"));

  cluster.world.conditions.disk.latency = usual;
  cluster.drive(1).unreadable = false;
  cluster.world.run_for(30min);
  EXPECT_EQ(legs_reported(cluster[1], true), 400);
  EXPECT_EQ(cluster[1].deeds().at(sample::id), (Filed{true, deed.stamp}));
  EXPECT_EQ(cluster[1].health().fault, "");
}

TEST_F(Doubt, NoDeedOnADeadDiskCounts) {
  for (JobId job = 1; job <= 50; ++job) cluster[1].file(job, deed);
  cluster.world.run_for(5s);
  ASSERT_EQ(cluster[1].deeds().size(), 50);
  cluster.drive(1).unreadable = true;
  cluster.world.run_for(10s);
  for (const auto& [job, filed] : cluster[1].deeds()) EXPECT_NE(filed, (Filed{true, deed.stamp})) << job;
}

TEST_F(Doubt, ADiskThatCannotBeReadTakesNoCopies) {
  cluster.drive(1).unreadable = true;
  cluster.world.run_for(10s);
  const std::uint64_t bytes = cluster.drive(1).used_bytes();
  EXPECT_FALSE(cluster.keep(0, leg(3), 10s));
  EXPECT_EQ(cluster.drive(1).used_bytes(), bytes);
}

TEST_F(Doubt, ADiskThatIsKnownToGarbleNewChunksHoldsNoCopyUntilItKeepsThem) {
  const auto keeps = [&](std::uint32_t number, bool garbles) {
    cluster.begin_keep(0, leg(number));
    for (int looks = 0; looks < 200 && !cluster.kept.contains(leg(number)); ++looks) {
      cluster.world.run_for(100ms);
      if (garbles) cluster.tamper(1, [](Bytes& bytes) { std::ranges::fill(bytes, std::byte{}); });
    }
    return cluster.kept.contains(leg(number));
  };
  cluster.damage(1, leg(0));
  read(cluster, leg(0));
  EXPECT_FALSE(keeps(0, true));
  cluster.world.run_for(1s);
  EXPECT_FALSE(keeps(1, true));
  EXPECT_EQ(cluster.holders(leg(1)), Nodes{0});
  EXPECT_NE(cluster[1].health().fault.find("damages what is written"), std::string::npos);
  ASSERT_TRUE(cluster.await(leg(1), 30s));
  EXPECT_EQ(cluster.durable_on(leg(1)), (Nodes{0, 1}));
  EXPECT_EQ(cluster[1].health().fault, "");
}

TEST_F(Doubt, AfterAnyDamageNoChunkCountsUnreadEvenAfterARestart) {
  const auto garble = [&](std::uint32_t number) {
    cluster.begin_keep(0, leg(number));
    for (int looks = 0; looks < 30; ++looks) {
      cluster.world.run_for(100ms);
      cluster.damage(1, leg(number));
    }
    EXPECT_FALSE(cluster.kept.contains(leg(number))) << number;
    ASSERT_TRUE(cluster.await(leg(number), 1min));
    EXPECT_EQ(cluster.durable_on(leg(number)), (Nodes{0, 1}));
  };
  cluster.damage(1, leg(0));
  read(cluster, leg(0));
  for (std::uint32_t number = 1; number <= 5; ++number) {
    cluster.tamper(1, [](Bytes& bytes) { bytes.clear(); });
    cluster.world.run_for(20s);
    if (number == 5) {  // with no damaged file left to tell of it
      cluster.machine(1).kill();
      cluster.start(1);
      cluster.world.run_for(5s);
    }
    if (number % 2 == 1)
      garble(number);
    else
      EXPECT_TRUE(cluster.keep(0, leg(number), Cluster::with_read_back));
  }
}

TEST_F(Doubt, OldDamageCostsANewChunkOnlyItsReading) {
  cluster.damage(1, leg(0));
  read(cluster, leg(0));
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.keep(0, leg(0), Cluster::with_read_back));
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster[1].health().fault, "");
}

TEST_F(Doubt, ABadSectorIsNoDeadDisk) {
  for (const auto& [name, file] : cluster.drive(1).files())
    if (name.ends_with(".chunks")) cluster.drive(1).bad_sectors[name] = 0;
  read(cluster, leg(0));
  cluster.world.run_for(1min);
  EXPECT_EQ(legs_reported(cluster[1], true), 399);
  EXPECT_EQ(cluster[1].health().fault, "");
}

TEST_F(Doubt, AChunkThatLiesInTwoFilesOutlivesTheOneThatCounted) {
  cluster.machine(1).kill();
  cluster.tamper(1, [](Bytes& bytes) { bytes.resize(bytes.size() - 16); });  // the last mark
  cluster.start(1);
  cluster.world.run_for(1s);
  cluster.tamper(1, [](Bytes& bytes) { bytes.resize(bytes.size() < MiB ? 100 : bytes.size()); });
  cluster.world.run_for(20s);
  EXPECT_EQ(legs_reported(cluster[1], true), 400);
}

TEST_F(Doubt, ADeedWhoseSyncFailedCountsOnlyOnceWrittenAgain) {
  cluster.drive(1).sync_failure_chance = 1;
  cluster[1].file(sample::id, deed);
  cluster.world.run_for(1s);
  cluster.machine(1).kill();
  cluster.start(1);
  EXPECT_EQ(cluster[1].deeds().at(sample::id).stamp, deed.stamp);
  EXPECT_NE(cluster[1].deeds().at(sample::id), (Filed{true, deed.stamp}));

  cluster.drive(1).sync_failure_chance = 0;
  cluster.world.run_for(15s);
  EXPECT_EQ(cluster[1].deeds().at(sample::id), (Filed{true, deed.stamp}));
  const Bytes durable = cluster.drive(1).files().at(deed_name(sample::id)).durable();
  EXPECT_EQ(deed_file_in(durable, sample::id, 0).deed.bytes(), deed.bytes());
}

TEST_F(Doubt, ANoteOfADeletionThatWasNeverSyncedDoesNotCountAfterARestart) {
  cluster.drive(1).sync_failure_chance = 1;
  cluster[1].bury(sample::id);
  cluster.world.run_for(1s);
  cluster.machine(1).kill();
  cluster.start(1);
  ASSERT_TRUE(cluster[1].buried().contains(sample::id));
  EXPECT_FALSE(cluster[1].has_noted_burials());

  cluster.drive(1).sync_failure_chance = 0;
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster[1].has_noted_burials(); }, 1min));
  EXPECT_TRUE(burials_in(cluster.drive(1).files().at(burials_name).durable(), 0).contains(sample::id));
}

}  // namespace
}  // namespace tidewright::store
