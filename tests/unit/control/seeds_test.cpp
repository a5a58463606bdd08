// Seeds lie in the store, and the registry has none of them.
#include "store/seeds.hpp"

#include "control/health.hpp"
#include "control/keys.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

bool accepted(const Answer& answer) { return std::holds_alternative<Accepted>(answer); }

job::Job upload(Cluster& cluster, JobId id, std::uint32_t legs) {
  job::Job job = Cluster::make_job(6, legs);
  job.seeding.listed = true;
  EXPECT_TRUE(accepted(cluster.ask(ask::UploadSeeds{id, 0, job::pack_seeds(std::vector<job::Seed>(24))})));
  return job;
}

int copies(const Cluster& cluster, JobId id) { return cluster.least_copies(store::seeds_id(id), 1, 1); }

Health health(Cluster& cluster) { return Health::of(std::get<ClusterStatus>(cluster.ask(ask::Cluster{}))); }

// Its rows fill so many pieces.
job::Job upload_large(Cluster& cluster, std::uint32_t pieces, std::uint32_t copies) {
  job::Job job = Cluster::make_job(1, 1000);
  job.seeding.listed = true;
  job.seeding.columns.resize(8000);
  job.seeding.count = pieces * seeds_per_piece(job.seeding.columns.size());
  job.plan.shard_size = job.seeding.count;
  job.copies = copies;
  for (std::uint32_t piece = 0; piece < pieces; ++piece)
    EXPECT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, Bytes(seed_piece_bytes), pieces, copies})));
  return job;
}

TEST(Seeds, HaveTheCopiesThatTheirJobAsksForHoweverLongEachTakes) {
  Cluster cluster(6, 1, 2);
  const job::Job job = upload_large(cluster, 2, 3);
  cluster.world.conditions.disk.bytes_per_second = 1e5;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  for (std::size_t host = 0; host < 3; ++host) {
    std::set<std::uint32_t> pieces;
    bool has_deed = false;
    for (const std::size_t node : {2 * host, 2 * host + 1}) {
      has_deed |= cluster.nodes[node].store->deeds().contains(1);
      for (const store::Holding& held : cluster.nodes[node].store->holdings())
        if (held.job == store::seeds_id(1)) pieces.insert(held.shard);
    }
    EXPECT_EQ(pieces.size(), 2U) << host;
    EXPECT_TRUE(has_deed) << host;
  }
}

TEST(Seeds, AreNotAcknowledgedWhileNoDiskTakesTheThirdCopyThatTheirJobAsksFor) {
  Cluster cluster(3);
  sim::Drive& drive = cluster.nodes[cluster.other(0)].machine->drive;
  const auto capacity_bytes = std::exchange(drive.capacity_bytes, 0);
  cluster.world.run_for(5s);
  const ask::Submit submission{1, upload_large(cluster, 1, 3)};
  EXPECT_FALSE(accepted(cluster.ask(submission)));
  EXPECT_FALSE(cluster.reply.value().advancing);
  EXPECT_EQ(cluster.status(1).shortage.value().seed_copies, 2U);
  EXPECT_FALSE(health(cluster).is_healthy);
  drive.capacity_bytes = capacity_bytes;
  EXPECT_TRUE(accepted(cluster.ask(submission)));
  EXPECT_EQ(copies(cluster, 1), 3);
  EXPECT_EQ(cluster.status(1).shortage.value().seed_copies, std::nullopt);
}

TEST(Seeds, AreAwaitedForAsLongAsCopiesAreBeingMade) {
  constexpr std::uint32_t pieces = 48;
  Cluster cluster(7);
  for (std::size_t node = 0; node < 3; ++node) cluster.nodes[node].etcd_room = {GiB, 3};
  const job::Job job = upload_large(cluster, pieces, 2);
  cluster.world.conditions.disk.bytes_per_second = 2e6;
  cluster.world.run_for(2s);
  const Duration began = cluster.world.now();
  EXPECT_TRUE(cluster.ask(cluster.view().coordinator, ask::Submit{1, job}).value().advancing);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  EXPECT_GT(cluster.world.now() - began, 6s);
  EXPECT_GE(cluster.least_copies(store::seeds_id(1), pieces, 1), 4);
  for (std::size_t node = 3; node < 7; ++node) cluster.nodes[node].machine->kill();
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 3);
}

TEST(Seeds, AreAwaitedLongerFromASlowMemberOfEtcdButNotForEver) {
  for (const double bytes_per_second : {5e4, 1e4}) {
    Cluster cluster(12);
    for (std::size_t node = 0; node < 3; ++node) cluster.nodes[node].etcd_room = {GiB, 3};
    const job::Job job = upload_large(cluster, 1, 2);
    cluster.world.conditions.disk.bytes_per_second = bytes_per_second;
    ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
    EXPECT_EQ(copies(cluster, 1), bytes_per_second > 1e4 ? 12 : 2);
  }
}

TEST(Seeds, OfARunningJobAreMendedByANewCoordinatorWhileANodeChecksItsDisk) {
  constexpr std::uint32_t pieces = 64;
  Cluster cluster(8);
  for (std::uint32_t piece = 1; piece < pieces; ++piece)
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, Bytes(KiB), pieces})));
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, upload(cluster, 1, 1000)})));
  cluster.world.conditions.disk.bytes_per_second = 1e5;
  const NodeId slow = cluster.other(0);
  for (const NodeId node : {cluster.view().coordinator, slow}) cluster.nodes[node].machine->kill();
  cluster.nodes[slow].machine->drive.replace_with({});
  ASSERT_TRUE(cluster.nodes[slow].machine->drive.append("0000000000000009-00000001.chunks", Bytes(8 * MiB)));
  cluster.start(slow);
  cluster.world.run_for(40s);
  ASSERT_FALSE(cluster.nodes[slow].store->is_checked());
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 4);
}

TEST(Seeds, OutliveAllButTwoNodesAndGoWithTheirJob) {
  Cluster cluster(7);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, upload(cluster, 1, 20)})));
  EXPECT_EQ(cluster.world.registry.peek(keys::data(1)).size(), 1U);
  ASSERT_TRUE(cluster.await([&] { return copies(cluster, 1) == 7; }, 2s));
  for (std::size_t node = 0; node < 5; ++node) cluster.nodes[node].machine->kill();
  ASSERT_TRUE(cluster.await(1, JobState::done, 2min));
  ASSERT_TRUE(accepted(cluster.ask(ask::Delete{1})));
  EXPECT_EQ(copies(cluster, 1), 0);
}

TEST(Seeds, HaveAllTheirCopiesWhenTheJobIsAcknowledgedEvenOnDisksOverHalfFull) {
  constexpr std::uint32_t pieces = 30;
  Cluster cluster(7);
  for (std::size_t node = 0; node < 7; ++node) {
    cluster.nodes[node].machine->kill();
    cluster.nodes[node].machine->drive.capacity_bytes = 28 * MiB;
    cluster.start(node);
  }
  cluster.world.run_for(20s);
  for (std::uint32_t piece = 1; piece < pieces; ++piece)
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, Bytes(seed_piece_bytes), pieces})));
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, upload(cluster, 1, 20)})));
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 7);

  cluster.world.run_for(5s);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{2, upload(cluster, 2, 20)})));
  EXPECT_EQ(copies(cluster, 2), 7);
}

TEST(Seeds, OfANewJobAreCopiedWhileANodeChecksItsDisk) {
  Cluster cluster(7);
  cluster.world.conditions.disk.bytes_per_second = 1e5;
  const NodeId slow = cluster.other(0);
  cluster.nodes[slow].machine->kill();
  ASSERT_TRUE(cluster.nodes[slow].machine->drive.append("0000000000000009-00000001.chunks", Bytes(4 * MiB)));
  cluster.start(slow);
  cluster.world.run_for(3s);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, upload(cluster, 1, 20)})));
  ASSERT_FALSE(cluster.nodes[slow].store->is_checked());
  EXPECT_GE(copies(cluster, 1), 6);
}

TEST(Seeds, AreNotLongAwaitedFromANodeThatHasGone) {
  Cluster cluster(7);
  const job::Job job = upload(cluster, 1, 100);
  cluster.nodes[cluster.other(0)].machine->lose_power();
  const Duration began = cluster.world.now();
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  EXPECT_LT(cluster.world.now() - began, 4s);
  EXPECT_EQ(copies(cluster, 1), 6);
}

TEST(Seeds, LieWholeOnEveryMemberOfEtcdWhenTheJobIsAcknowledged) {
  constexpr std::uint32_t pieces = 64;
  Cluster cluster(12);
  for (std::size_t node = 0; node < 3; ++node) cluster.nodes[node].etcd_room = {GiB, 3};
  cluster.world.run_for(5s);
  for (std::uint32_t piece = 1; piece < pieces; ++piece)
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, Bytes(KiB), pieces})));
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, upload(cluster, 1, 20)})));
  for (std::size_t node = 3; node < 12; ++node) cluster.nodes[node].machine->kill();
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 3);
}

TEST(Seeds, ThatNoLivingNodeHasPauseTheJobUntilOneReturns) {
  Cluster cluster(2);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, upload(cluster, 1, 20)})));
  const sim::Drive::Files files = cluster.nodes[0].machine->drive.files();
  const auto restart_with = [&](std::size_t node, const sim::Drive::Files& those) {
    cluster.nodes[node].machine->kill();
    cluster.nodes[node].machine->drive.replace_with(those);
    cluster.start(node);
  };
  for (const std::size_t node : {0, 1}) restart_with(node, {});
  ASSERT_TRUE(
      cluster.await([&] { return cluster.status(1).reason.find("seed file") != std::string::npos; }, 1min));
  cluster.world.run_for(1min);
  EXPECT_EQ(cluster.status(1).state, JobState::paused);
  EXPECT_FALSE(health(cluster).is_healthy);
  EXPECT_EQ(health(cluster).warnings,
            std::vector{"some seeds have no living copy (job " + job_id_text(1) + ")"});
  restart_with(0, files);
  EXPECT_TRUE(cluster.await(1, JobState::done, 1min));
  EXPECT_TRUE(health(cluster).is_healthy);
}

TEST(Seeds, OfAClientThatSleptAreRemovedAndItsJobIsNotTaken) {
  Cluster cluster(2);
  const job::Job job = upload(cluster, 1, 1);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{2, upload(cluster, 2, 1)})));
  cluster.world.run_for(11min);
  EXPECT_EQ(copies(cluster, 1), 0);
  EXPECT_EQ(copies(cluster, 2), 2);
  EXPECT_FALSE(accepted(cluster.ask(ask::Submit{1, job})));
}

TEST(Seeds, AreDroppedAtOnceOnlyIfNoJobCameOfThem) {
  Cluster cluster(2);
  upload(cluster, 1, 1);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{2, upload(cluster, 2, 1)})));
  for (const JobId id : {1, 2}) ASSERT_TRUE(accepted(cluster.ask(ask::DropSeeds{id})));
  cluster.world.run_for(5s);
  EXPECT_EQ(copies(cluster, 1), 0);
  EXPECT_EQ(copies(cluster, 2), 2);
}

TEST(Seeds, OfAnotherClusterAreLeftAlone) {
  Cluster cluster(2);
  upload(cluster, 1, 1);
  for (const std::size_t node : {0, 1}) {
    cluster.nodes[node].machine->kill();
    cluster.nodes[node].cluster_id = 2;
    cluster.start(node);
  }
  cluster.world.run_for(11min);
  EXPECT_EQ(copies(cluster, 1), 2);
}

TEST(Seeds, OfALargeFileLieEvenlyWithFourCopies) {
  constexpr std::uint32_t pieces = 64;
  Cluster cluster(8);
  for (std::uint32_t piece = 0; piece < pieces; ++piece)
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, Bytes(KiB), pieces})));
  job::Job job = Cluster::make_job(1, 1);
  job.seeding.listed = true;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 4);
  for (const auto& node : cluster.nodes)
    EXPECT_EQ(std::ranges::count(node.store->holdings(), store::seeds_id(1), &store::Holding::job), 32);
}

TEST(Seeds, ThatLieOnOneHostAreCopiedToAnother) {
  constexpr std::uint32_t pieces = 64;
  Cluster cluster(8, 1, 4);
  for (const std::size_t node : {4, 5, 6, 7}) cluster.nodes[node].machine->kill();
  ASSERT_TRUE(cluster.await([&] { return cluster.present() == 4; }, 1min));
  for (std::uint32_t piece = 0; piece < pieces; ++piece)
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, Bytes(KiB), pieces})));
  job::Job job = Cluster::make_job(1, 1);
  job.seeding.listed = true;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  cluster.world.run_for(30s);
  ASSERT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 4);
  for (const std::size_t node : {4, 5, 6, 7}) cluster.start(node);
  cluster.world.run_for(30s);
  for (const std::size_t node : {0, 1, 2, 3}) cluster.nodes[node].machine->kill();
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 1);
}

TEST(Seeds, ThatTheDisksCannotTakeAreRefusedBeforeAnyIsWritten) {
  Cluster cluster(2);
  for (const auto& node : cluster.nodes) node.machine->drive.capacity_bytes = 40 * MiB;
  cluster.world.run_for(5s);
  const Answer answer = cluster.ask(ask::UploadSeeds{1, 0, Bytes(KiB), 101});
  EXPECT_NE(std::get<Error>(answer).message.find("take 100 MiB"), std::string::npos);
  EXPECT_EQ(copies(cluster, 1), 0);
}

}  // namespace
}  // namespace tidewright::control
