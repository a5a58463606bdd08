#include "unit/store/cluster.hpp"

namespace tidewright::store {
namespace {

constexpr ChunkKey leg(std::uint32_t number) { return {sample::id, 0, number}; }

std::vector<std::uint32_t> legs_on(Cluster& cluster, NodeId node) {
  std::vector<std::uint32_t> legs;
  for (const Holding& holding : cluster[node].holdings()) {
    for (std::uint32_t number = holding.first_leg; number < holding.end_leg; ++number) legs.push_back(number);
  }
  return legs;
}

using Legs = std::vector<std::uint32_t>;

TEST(Recovery, PowerLossAtTheMomentOfDoneLosesNothing) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Cluster cluster(2, 1, seed);
    cluster.keep_shard(0, 0);
    const DiskId disk = *cluster[1].disk();
    for (const NodeId node : {0, 1}) cluster.machine(node).lose_power();
    for (const NodeId node : {0, 1}) cluster.start(node);
    EXPECT_EQ(legs_on(cluster, 0), (Legs{0, 1, 2, 3}));
    EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
    EXPECT_EQ(cluster[1].disk(), disk);
  }
}

TEST(Recovery, AnEmptyFolderIsANewDisk) {
  Cluster cluster(2);
  const DiskId disk = *cluster[1].disk();
  cluster.machine(1).kill();
  cluster.drive(1).replace_with({});
  cluster.start(1);
  EXPECT_NE(cluster[1].disk(), disk);
}

TEST(Recovery, DamageCostsOnlyTheChunkThatItTouches) {
  for (const std::size_t at :
       {std::size_t{0}, offsetof(ChunkHeader, bytes) + 2, sizeof(ChunkHeader) + 1, std::size_t{9000}}) {
    Cluster cluster(2);
    cluster.keep_shard(0, 0);
    cluster.machine(1).kill();
    cluster.damage(1, leg(1), at);
    cluster.start(1);
    EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 2, 3})) << at;
  }
}

TEST(Recovery, ATornTailIsLeftBehind) {
  Cluster cluster(2);
  cluster.keep_shard(0, 0);
  cluster.machine(1).kill();
  cluster.tamper(1, [](Bytes& bytes) { bytes.resize(bytes.size() - 100); });
  cluster.start(1);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2}));
  ASSERT_TRUE(cluster.keep(0, leg(3), Cluster::with_read_back));
  cluster.machine(1).lose_power();
  cluster.start(1);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
}

TEST(Recovery, ReadsChunksLargerThanItsPieces) {
  Cluster cluster(2);
  cluster.job = sample::make_job(40'000, 40'000, 3);
  cluster.keep_shard(0, 0);
  cluster.machine(1).kill();
  cluster.start(1);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2}));
}

// The page cache still has the chunk, and a later sync succeeds without writing it.
TEST(Recovery, AChunkWhoseSyncFailedCountsOnlyOnceWrittenAgain) {
  Cluster cluster(2);
  ASSERT_TRUE(cluster.keep(0, leg(0)));
  cluster.drive(1).sync_failure_chance = 1;
  EXPECT_FALSE(cluster.keep(0, leg(1)));
  cluster[0].stop(sample::id);
  cluster.machine(1).kill();
  cluster.drive(1).sync_failure_chance = 0;
  ASSERT_EQ(cluster.durable_on(leg(1)), Nodes{0});
  cluster.start(1);
  EXPECT_EQ(cluster.holders(leg(1)), (Nodes{0, 1}));
  EXPECT_EQ(cluster.durable_on(leg(1)), (Nodes{0, 1}));

  cluster.world.run_for(1s);
  const std::uint64_t used_bytes = cluster.drive(1).used_bytes();
  cluster.machine(1).kill();
  cluster.start(1);
  EXPECT_LT(cluster.drive(1).used_bytes(), used_bytes + 100);
}

TEST(Recovery, AFullDiskStillServesWhatItHas) {
  Cluster cluster(2);
  cluster.keep_shard(0, 0);
  cluster.world.run_for(1s);
  cluster.machine(1).kill();
  cluster.drive(1).capacity_bytes = cluster.drive(1).used_bytes();
  cluster.start(1);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
}

TEST(Recovery, AnUnmarkedChunkWaitsForRoom) {
  Cluster cluster(2);
  cluster.keep_shard(0, 0);
  cluster.world.run_for(1s);
  cluster.machine(1).kill();
  cluster.tamper(1, [](Bytes& bytes) { bytes.pop_back(); });
  cluster.drive(1).capacity_bytes = 0;
  cluster.start(1);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2}));
  cluster.drive(1).capacity_bytes = GiB;
  cluster.world.run_for(5s);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
}

TEST(Scrub, FindsDamageAndMissingFilesThatNobodyReads) {
  Cluster cluster(2);
  cluster.keep_shard(0, 0);
  cluster.world.run_for(1s);
  bool told = false;
  cluster[1].on_change([&] { told = legs_on(cluster, 1) == Legs{0, 1, 3}; });
  cluster.damage(1, leg(2));
  cluster.drive(0).replace_with({});
  cluster.world.run_for(6s);
  EXPECT_TRUE(told);
  EXPECT_EQ(legs_on(cluster, 0), Legs{});
  ASSERT_TRUE(cluster.keep(0, leg(2), Cluster::with_read_back));
  EXPECT_EQ(cluster.durable_on(leg(2)), (Nodes{0, 1}));
}

TEST(Scrub, HurriesThroughARuinedDisk) {
  Cluster cluster(2);
  cluster.job = sample::make_job(400, 400, 200);
  cluster.keep_shard(0, 0);
  cluster.tamper(1, [](Bytes& bytes) { std::ranges::fill(bytes, std::byte{0}); });
  cluster.world.run_for(11s);
  EXPECT_EQ(legs_on(cluster, 1), Legs{});
}

TEST(Scrub, GoesRightRoundAtOnceWhenAWriteFails) {
  Cluster cluster(2);
  cluster.job = sample::make_job(800, 400, 200);
  cluster.keep_shard(0, 0);
  cluster.world.run_for(5s);  // so that it is part of the way round
  cluster.tamper(1, [](Bytes& bytes) { std::ranges::fill(bytes, std::byte{0}); });
  cluster.drive(1).sync_failure_chance = 1;
  cluster.begin_keep(0, {sample::id, 1, 0});
  cluster.world.run_for(500ms);
  EXPECT_EQ(legs_on(cluster, 1), Legs{});
}

// Found by seed 3607879065: every chunk made again was appended to the cut file, and lost again.
TEST(Scrub, AFileWithALostChunkTakesNoMore) {
  Cluster cluster(2);
  cluster.keep_shard(0, 0);
  const std::size_t files = cluster.drive(1).files().size();
  cluster.damage(1, {sample::id, 0, 1});
  cluster[1].fetch_checkpoint({sample::id, 0, 1}, {}, [](const auto&) {});
  cluster.world.run_for(1s);
  for (std::uint32_t leg = 0; leg < cluster.job.legs(); ++leg)
    EXPECT_TRUE(cluster.keep(0, {sample::id, 1, leg}, Cluster::with_read_back));
  EXPECT_EQ(cluster.drive(1).files().size(), files + 1);
}

TEST(Scrub, FilesThatWereAwayAreKeptAndCountAgain) {
  for (const bool from_the_start : {false, true}) {
    Cluster cluster(2);
    cluster.keep_shard(0, 0);
    cluster.world.run_for(1s);
    if (from_the_start) cluster.machine(1).kill();
    SCOPED_TRACE(from_the_start);
    const sim::Drive::Files away = cluster.drive(1).files();
    cluster.drive(1).replace_with({});
    if (from_the_start) cluster.start(1);
    cluster.world.run_for(8s);
    EXPECT_EQ(legs_on(cluster, 1), Legs{});
    if (from_the_start) cluster.keep_shard(0, 2);
    cluster.world.run_for(1s);
    sim::Drive::Files files = away;
    files.insert(cluster.drive(1).files().begin(), cluster.drive(1).files().end());
    for (auto& [name, file] : files) file.synced_bytes = file.bytes.size();
    cluster.drive(1).replace_with(files);
    cluster.keep_shard(0, 1);
    cluster.world.run_for(8s);
    for (std::uint32_t shard = 0; shard < (from_the_start ? 3 : 2); ++shard) {
      EXPECT_EQ(cluster.durable_on({sample::id, shard, 3}), (Nodes{0, 1}));
      EXPECT_EQ(cluster.holders({sample::id, shard, 3}), (Nodes{0, 1}));
    }
  }
}

TEST(Scrub, ChunksThatCouldNotBeReadCountAgainOnceTheyCan) {
  for (const bool from_the_start : {false, true}) {
    Cluster cluster(2);
    cluster.keep_shard(0, 0);
    cluster.world.run_for(1s);
    if (from_the_start) cluster.machine(1).kill();
    cluster.drive(1).unreadable = true;
    if (from_the_start) cluster.start(1);
    cluster.world.run_for(10min);
    EXPECT_EQ(legs_on(cluster, 1), Legs{});
    cluster.drive(1).unreadable = false;
    cluster.world.run_for(11s);
    EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
  }
}

TEST(Scrub, ADamagedFileThatIsPutRightCountsAgain) {
  Cluster cluster(2);
  cluster.keep_shard(0, 0);
  cluster.world.run_for(1s);
  const sim::Drive::Files sound = cluster.drive(1).files();
  cluster.damage(1, leg(1));
  cluster.world.run_for(20s);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 2, 3}));
  cluster.drive(1).replace_with(sound);
  cluster.world.run_for(30s);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
}

TEST(Recovery, AnUnmarkedChunkOnAFullDiskCanBeReadAndCopied) {
  Cluster cluster(4);
  cluster.keep_shard(0, 0);
  cluster.world.run_for(1s);
  cluster.machine(2).kill();
  cluster.tamper(2, [](Bytes& bytes) { bytes.pop_back(); });
  cluster.drive(2).capacity_bytes = 0;
  cluster.start(2);
  EXPECT_FALSE(cluster[2].readable().back().synced);
  cluster[2].copy({sample::id, 0, 0, 4, 1});
  cluster.world.run_for(1s);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
  EXPECT_EQ(legs_on(cluster, 2), (Legs{0, 1, 2}));
}

TEST(Copy, GivesANodeOnlyWhatItLacks) {
  for (const bool spare : {false, true}) {
    Cluster cluster(4);
    cluster.keep_shard(0, 0);
    int chunks_sent = 0;
    cluster.world.fabric.tap = [&](auto, auto, auto, Bytes& frame) {
      chunks_sent += frame.size() > KiB;
      return true;
    };
    cluster[2].copy({sample::id, 0, 1, 3, 1, spare});
    cluster.world.run_for(1s);
    EXPECT_EQ(legs_on(cluster, 1), (Legs{1, 2}));
    for (int i = 0; i < 5; ++i) cluster[2].copy({sample::id, 0, 0, 9, 1, spare});
    cluster.world.run_for(1s);
    EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 1, 2, 3}));
    EXPECT_EQ(chunks_sent, 4);
  }
}

TEST(Copy, NeverSpreadsDamageNorWaitsOnADeadNode) {
  Cluster cluster(4);
  cluster.keep_shard(0, 0);
  cluster.damage(0, leg(1));
  cluster.machine(3).lose_power();
  cluster[0].copy({sample::id, 0, 0, 4, 3, true});
  cluster[0].copy({sample::id, 0, 0, 4, 1, true});
  cluster.world.run_for(3s);
  EXPECT_EQ(legs_on(cluster, 1), (Legs{0, 2, 3}));
  EXPECT_EQ(legs_on(cluster, 0), (Legs{0, 2, 3}));
}

std::optional<Result<Checkpoint>> fetch(Cluster& cluster, NodeId node, Nodes holders, sim::Duration limit) {
  const auto result = std::make_shared<std::optional<Result<Checkpoint>>>();
  cluster[node].fetch_checkpoint(leg(2), std::move(holders),
                                 [result](Result<Checkpoint> got) { *result = std::move(got); });
  cluster.world.run_until([&] { return result->has_value(); }, limit);
  return *result;
}

TEST(Fetch, TakesACheckpointFromWhoeverCanServeIt) {
  Cluster cluster(4);
  cluster.keep_shard(0, 0);
  const Bytes particles = sample::checkpoint(cluster.job, leg(2)).particles;
  EXPECT_EQ(fetch(cluster, 0, {}, 10ms).value()->particles, particles);
  cluster.damage(0, leg(2));
  EXPECT_EQ(fetch(cluster, 1, {0, 2}, 10ms).value()->particles, particles);
  EXPECT_EQ(cluster.holders(leg(2)), Nodes{2});
  cluster.machine(3).lose_power();
  EXPECT_EQ(fetch(cluster, 1, {3, 2}, 500ms).value()->particles, particles);
}

TEST(Fetch, ServesAllTheShardsOfALostNodeWithoutAPause) {
  constexpr std::uint32_t shards = 48, shard_size = 40000;
  Cluster cluster(4);
  cluster.job = sample::make_job(std::uint64_t{shards} * shard_size, shard_size);
  for (std::uint32_t shard = 0; shard < shards; ++shard)
    ASSERT_TRUE(cluster.keep(0, {sample::id, shard, 0}, 1s));
  std::uint32_t fetched = 0;
  for (std::uint32_t shard = 0; shard < shards; ++shard) {
    NodeId home = 1;
    while (std::ranges::count(cluster.holders({sample::id, shard, 0}), home) > 0) ++home;
    cluster[home].fetch_checkpoint({sample::id, shard, 0}, {0},
                                   [&](const auto& got) { fetched += got ? 1 : 0; });
  }
  cluster.world.run_for(700ms);
  EXPECT_EQ(fetched, shards);
}

TEST(Fetch, FailsWhenNobodyCan) {
  Cluster cluster(4);
  EXPECT_FALSE(fetch(cluster, 1, {0, 2}, 10ms).value());
  cluster.machine(3).lose_power();
  EXPECT_FALSE(fetch(cluster, 1, {3}, 6s).value());
}

TEST(Copy, ANodeWithTheMemoryHasSeveralLargeChunksUnderWay) {
  Cluster cluster(3);
  cluster.machine(0).kill();
  cluster.particle_memory_bytes = 2 * GiB;
  cluster.start(0);
  cluster.job = sample::make_job(60'000, 60'000, 6);
  for (std::uint32_t leg = 0; leg < 6; ++leg) ASSERT_TRUE(cluster.keep(0, {sample::id, 0, leg}, 1s));
  const ChunkKey last = {sample::id, 0, 5};
  ASSERT_GT(sample::chunk(cluster.job, last)->size(), 4 * MiB);
  ASSERT_EQ(cluster.holders(last), (Nodes{0, 1}));
  cluster.world.conditions.disk.sync_latency = 300ms;
  cluster[0].copy({sample::id, 0, 0, 6, 2});
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.holders(last).size() == 3; }, 1200ms));
}

}  // namespace
}  // namespace tidewright::store
