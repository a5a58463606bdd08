// Deeds and seeds cannot be computed again, so they must be at least as safe as chunks; and health must know.
#include "control/health.hpp"
#include "control/messages.hpp"
#include "store/seeds.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control {
namespace {

using namespace losses;

bool accepted(const Answer& answer) { return std::holds_alternative<Accepted>(answer); }

Health health(Cluster& cluster) { return Health::of(std::get<ClusterStatus>(cluster.ask(ask::Cluster{}))); }

bool warns(Cluster& cluster, std::string_view words) {
  const Health found = health(cluster);
  return !found.is_healthy && std::ranges::any_of(found.warnings, [&](const std::string& warning) {
    return warning.find(words) != std::string::npos;
  });
}

void run_etcd_on_the_first(Cluster& cluster, std::uint32_t members) {
  for (std::size_t node = 0; node < members; ++node) cluster.nodes[node].etcd_room = {GiB, members};
  cluster.world.run_for(2s);
}

// Returns the capacity that it had.
std::uint64_t fill(Cluster& cluster, std::size_t node) {
  const std::uint64_t capacity = std::exchange(cluster.nodes[node].machine->drive.capacity_bytes, 0);
  cluster.world.run_for(5s);
  return capacity;
}

job::Job with_seeds(Cluster& cluster, JobId id, std::uint32_t its_legs, std::uint32_t copies = 2) {
  job::Job job = Cluster::make_job(1, its_legs);
  job.seeding.listed = true;
  job.copies = copies;
  EXPECT_TRUE(accepted(cluster.ask(ask::UploadSeeds{id, 0, job::pack_seeds(std::vector<job::Seed>(4))})));
  return job;
}

// Most are queued, and so have no chunks to draw their deeds to other nodes.
constexpr JobId many = 40;

TEST(Safety, JobsOutliveAllOfEtcdsDisksTheMomentTheyAreTaken) {
  Cluster cluster(5);
  run_etcd_on_the_first(cluster, 3);
  for (JobId id = 1; id <= many; ++id) cluster.submit(id, 1, 1000);
  cut_power(cluster);
  for (const std::size_t node : {0, 1, 2}) cluster.nodes[node].machine->drive.replace_with({});
  cluster.world.registry.go_back_to({});
  start_the_stopped(cluster);
  forget_lost_disks(cluster);
  for (JobId id = 1; id <= many; ++id)
    EXPECT_TRUE(std::holds_alternative<JobStatus>(ask_all(cluster, ask::Status{id}))) << id;
}

TEST(Safety, TheOnlyNodeOutsideEtcdGetsEveryDeedWhileAMemberIsAway) {
  Cluster cluster(4);
  run_etcd_on_the_first(cluster, 3);
  cluster.nodes[2].machine->kill();
  for (JobId id = 1; id <= many; ++id) {
    cluster.submit(id, 1, 1000);
    EXPECT_TRUE(cluster.nodes[3].store->deeds().contains(id)) << id;
  }
}

TEST(Safety, ADeedLeavesEtcdsMachinesAsSoonAsThereIsAnother) {
  Cluster cluster(6, 1, 2);
  for (const std::size_t node : {0, 2, 4}) cluster.nodes[node].etcd_room = {GiB, 3};
  for (JobId id = 1; id <= many; ++id) cluster.submit(id, 1, 1000);
  cluster.add_node();
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.nodes[6].store->deeds().size(), many);
  EXPECT_TRUE(health(cluster).is_healthy);
}

TEST(Safety, AFullDiskOutsideEtcdHoldsUpNoJob) {
  Cluster cluster(4);
  run_etcd_on_the_first(cluster, 3);
  fill(cluster, 3);
  const Duration began = cluster.world.now();
  finish(cluster, 1);
  EXPECT_LT(cluster.world.now() - began, 5s);
}

TEST(Safety, AJobWithThreeCopiesIsNotDoneOnTwoDeeds) {
  Cluster cluster(3);
  job::Job job = Cluster::make_job(shards, legs);
  job.copies = 3;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  ASSERT_TRUE(cluster.await(1, JobState::done, 20s));
  cluster.world.run_for(2s);
  const NodeId node = cluster.other(0);
  cluster.nodes[node].machine->kill();
  remove_files(cluster.nodes[node], ".job");
  const std::uint64_t capacity = fill(cluster, node);
  cluster.start(node);
  cluster.world.run_for(15s);
  ASSERT_EQ(cluster.least_copies(1, shards, legs), 3);
  EXPECT_EQ(cluster.status(1).reason, "its record is not yet on three nodes' disks");
  EXPECT_TRUE(warns(cluster, "record has too few copies"));
  cluster.nodes[node].machine->drive.capacity_bytes = capacity;
  EXPECT_TRUE(cluster.await(1, JobState::done, 1min));
  EXPECT_TRUE(cluster.nodes[node].store->deeds().contains(1));
}

TEST(Safety, SeedsOutliveAnyTwoOfFiveMembersOnDisksThatAreNearlyFull) {
  Cluster cluster(5);
  run_etcd_on_the_first(cluster, 5);
  for (std::uint32_t piece = 0; piece < 20; ++piece)
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{9, piece, Bytes(seed_piece_bytes), 20})));
  const job::Job job = with_seeds(cluster, 1, 1000);
  for (const Cluster::Node& node : cluster.nodes) {
    sim::Drive& drive = node.machine->drive;
    for (int round = 0; round < 8; ++round)  // the reserve follows the capacity
      drive.capacity_bytes = drive.used_bytes() + node.store->health().reserve_bytes + 900 * KiB;
  }
  cluster.world.run_for(2s);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), 1, 1), 3);
}

TEST(Safety, SeedsThatOnlyTwoOfFiveMembersCanTakeAreNotAcknowledged) {
  Cluster cluster(5);
  run_etcd_on_the_first(cluster, 5);
  const job::Job job = with_seeds(cluster, 1, 1000);
  for (std::size_t node = 0; node < 5; ++node)
    if (cluster.nodes[node].store->holdings().empty()) fill(cluster, node);
  EXPECT_FALSE(accepted(cluster.ask(ask::Submit{1, job})));
}

TEST(Safety, SeedsGoToNodesThatAreStillCheckingTheirDisks) {
  Cluster cluster(5);
  run_etcd_on_the_first(cluster, 5);
  cut_power(cluster);
  cluster.world.conditions.disk.bytes_per_second = 1e6;
  for (const Cluster::Node& node : cluster.nodes)
    ASSERT_TRUE(node.machine->drive.append("0000000000000009-00000001.chunks", Bytes(48 * MiB)));
  start_the_stopped(cluster);
  cluster.world.run_for(15s);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, with_seeds(cluster, 1, 1000)})));
  ASSERT_FALSE(cluster.nodes[0].store->is_checked());
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), 1, 1), 5);
}

TEST(Safety, AJobWhoseEndingNoSecondDiskTakesSaysSo) {
  Cluster cluster(2);
  cluster.submit(1, 1, legs);
  cluster.world.fabric.tap = [](std::size_t, std::size_t, platform::Channel channel, Bytes& frame) {
    const auto message = channel == platform::Channel::control ? decode(frame) : std::nullopt;
    return !message || !std::holds_alternative<Filing>(*message);
  };
  cluster.world.run_for(7s);
  ASSERT_EQ(cluster.status(1).state, JobState::running);
  EXPECT_NE(cluster.status(1).reason.find("too few disks have taken its record"), std::string::npos);
  EXPECT_TRUE(warns(cluster, "record has too few copies"));
}

TEST(Safety, ACancellationIsAcknowledgedOnlyOnceADiskHasIt) {
  Cluster cluster(2);
  cluster.submit(1, 1, 1000);
  const std::uint64_t capacity = fill(cluster, 0);
  fill(cluster, 1);
  cluster.send(cluster.view().coordinator, ask::Cancel{1});
  cluster.world.run_for(4s);
  ASSERT_FALSE(accepted(cluster.reply.value().answer));
  EXPECT_NE(std::get<Error>(cluster.reply->answer).message.find("no disk has noted"), std::string::npos);
  cluster.nodes[0].machine->drive.capacity_bytes = capacity;
  ASSERT_TRUE(accepted(cluster.ask(ask::Cancel{1})));
  EXPECT_EQ(cluster.nodes[0].store->deeds().at(1).stamp.rank, store::Rank::stopped);
}

TEST(Safety, ACancellationIsNotAcknowledgedWhileOnlyEtcdsOneDiskHasIt) {
  Cluster cluster(2);
  run_etcd_on_the_first(cluster, 1);
  cluster.submit(1, 1, 1000);
  cluster.nodes[1].machine->kill();
  cluster.world.run_for(10s);
  EXPECT_FALSE(accepted(cluster.ask(ask::Cancel{1})));
  cluster.start(1);
  EXPECT_TRUE(accepted(cluster.ask(ask::Cancel{1})));
}

void slow_syncs(Cluster& cluster, std::size_t node, std::chrono::duration<double> each) {
  cluster.nodes[node].process().disk.slow_down(each / cluster.world.conditions.disk.sync_latency);
}

// As a client does, which hears answers that take seconds.
bool is_accepted_in_time(Cluster& cluster, const Question& question) {
  for (int tries = 0; tries < 10; ++tries) {
    cluster.send(cluster.view().coordinator, question);
    if (cluster.await([&] { return cluster.reply.has_value(); }, 5s) && accepted(cluster.reply->answer))
      return true;
  }
  return false;
}

TEST(Safety, ACancellationWaitsForASlowDiskOutsideEtcd) {
  Cluster cluster(4);
  run_etcd_on_the_first(cluster, 3);
  cluster.submit(1, 1, 1000);
  slow_syncs(cluster, 3, 8s);
  ASSERT_TRUE(is_accepted_in_time(cluster, ask::Cancel{1}));
  EXPECT_EQ(cluster.nodes[3].store->deeds().at(1).stamp.rank, store::Rank::stopped);
}

TEST(Safety, ACancellationIsNeverAcknowledgedOnEtcdsDisksAloneIfTheClusterHasAnother) {
  enum class Harm { dead, dead_under_a_new_coordinator, hung, forgotten };
  for (const Harm harm : {Harm::dead, Harm::dead_under_a_new_coordinator, Harm::hung, Harm::forgotten}) {
    SCOPED_TRACE(static_cast<int>(harm));
    Cluster cluster(4);
    run_etcd_on_the_first(cluster, 3);
    cluster.submit(1, 1, 100'000);
    if (harm == Harm::hung) cluster.nodes[3].process().disk.freeze(4min);
    if (harm != Harm::hung) cluster.nodes[3].machine->kill();
    if (harm == Harm::dead_under_a_new_coordinator) {
      cut_power(cluster);
      for (const std::size_t node : {0, 1, 2}) cluster.start(node);
    }
    cluster.world.run_for(15s);
    for (const Duration end = cluster.world.now() + 2min; cluster.world.now() < end;)
      ASSERT_FALSE(is_accepted_in_time(cluster, ask::Cancel{1}));
    EXPECT_EQ(cluster.status(1).state, JobState::cancelled);
    if (harm == Harm::forgotten)
      is_accepted_in_time(cluster, ask::SetService{{"host:4"}, membership::Service::forgotten});
    else
      start_the_stopped(cluster);
    cluster.world.run_for(2min);
    EXPECT_TRUE(is_accepted_in_time(cluster, ask::Cancel{1}));
  }
}

TEST(Safety, ACancellationDoesNotWaitForAnAbsentMemberOfEtcd) {
  Cluster cluster(3);
  run_etcd_on_the_first(cluster, 3);
  cluster.submit(1, 1, 1000);
  cut_power(cluster);
  for (const std::size_t node : {0, 1}) cluster.start(node);
  cluster.world.run_for(15s);
  EXPECT_TRUE(is_accepted_in_time(cluster, ask::Cancel{1}));
}

TEST(Safety, ACancellationDoesNotWaitForAnAbsentNodeWhereAllShareEtcdsDisk) {
  Cluster cluster(4);
  for (Cluster::Node& node : cluster.nodes) node.etcd_room = {GiB, 1};
  cluster.submit(1, 1, 1000);
  cluster.nodes[cluster.view().coordinator].machine->kill();
  cluster.world.run_for(15s);
  EXPECT_TRUE(is_accepted_in_time(cluster, ask::Cancel{1}));
}

TEST(Safety, TheUndoingOfADrainOutlivesEtcdTheMomentItIsAcknowledged) {
  Cluster cluster(3);
  ASSERT_TRUE(accepted(cluster.ask(ask::SetService{{"host:3"}, membership::Service::draining})));
  cluster.world.run_for(2s);
  for (const std::size_t node : {0, 1, 2}) slow_syncs(cluster, node, 1s);
  ASSERT_TRUE(is_accepted_in_time(cluster, ask::SetService{{"host:3"}, membership::Service::serving}));
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster.view().members[2].service, membership::Service::serving);
}

TEST(Safety, TheSeedsOfANodeThatKeepsRestartingAreCopiedWithoutWaitingForItsCheck) {
  Cluster cluster(5);
  constexpr std::uint32_t pieces = 40;  // so many that each has only four copies
  job::Job job = Cluster::make_job(1, legs);
  job.seeding.listed = true;
  for (std::uint32_t piece = 0; piece < pieces; ++piece) {
    const Bytes rows = job::pack_seeds(std::vector<job::Seed>(piece == 0 ? 4 : 4000));
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, rows, pieces})));
  }
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  cluster.world.run_for(30s);  // for the indexes
  cut_power(cluster);          // the coordinator that took the job never waits for a check
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  const NodeId restless = cluster.other(0);
  cluster.nodes[restless].machine->kill();
  ASSERT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 3);
  cluster.world.conditions.disk.bytes_per_second = 1e6;
  ASSERT_TRUE(
      cluster.nodes[restless].machine->drive.append("0000000000000009-00000001.chunks", Bytes(32 * MiB)));
  for (int starts = 0; starts < 3; ++starts) {
    cluster.start(restless);
    cluster.nodes[restless].process().disk.slow_down(5);
    cluster.world.run_for(130s);
    ASSERT_FALSE(cluster.nodes[restless].store->is_checked());
    cluster.nodes[restless].machine->kill();
  }
  EXPECT_EQ(cluster.least_copies(store::seeds_id(1), pieces, 1), 4);
}

TEST(Safety, ResultsGetASecondDiskWhileTheOtherHostTakesNothing) {
  Cluster cluster(4, 1, 3);
  finish(cluster, 1);
  remove_files(cluster.nodes[3], ".chunks");
  fill(cluster, 3);
  for (const std::size_t node : {0, 1}) {
    cluster.world.run_for(20s);
    ASSERT_EQ(cluster.least_copies(1, shards, legs), 2);
    remove_files(cluster.nodes[node], ".chunks");
  }
  EXPECT_EQ(cluster.status(1).state, JobState::repairing);
}

TEST(Safety, ADrainDoesNotWaitForTheDeedOfAJobThatIsStillComing) {
  Cluster cluster(3);
  ASSERT_TRUE(accepted(cluster.ask(ask::SetService{{"host:3"}, membership::Service::draining})));
  cluster.world.run_for(3s);
  cluster.world.fabric.tap = [](std::size_t, std::size_t, platform::Channel channel, Bytes& frame) {
    const auto message = channel == platform::Channel::control ? decode(frame) : std::nullopt;
    return !message || !std::holds_alternative<Filing>(*message);
  };
  cluster.send(cluster.view().coordinator, ask::Submit{1, Cluster::make_job(1, 1000)});
  cluster.world.run_for(500ms);
  EXPECT_EQ(std::get<Departure>(cluster.ask(ask::Drained{{"host:3"}})).hindrance, "");
}

// Returns the registry as it was while the job ran.
Backup finish_and_lose_the_holders(Cluster& cluster, job::Digest& digest) {
  cluster.submit(1, 1, legs);
  Backup backup = cluster.world.registry.backup();
  EXPECT_TRUE(cluster.await(1, JobState::done, 20s));
  digest = cluster.status(1).digest.value();
  cluster.world.run_for(1s);
  for (const Cluster::Node& node : cluster.nodes)
    if (node.store->deeds().contains(1) && node.store->deeds().at(1).defined) node.machine->kill();
  return backup;
}

TEST(Safety, DoneIsNotTakenBackWhileAnyNodeThatSawItLives) {
  Cluster cluster(9);
  job::Digest digest;
  cluster.world.registry.go_back_to(finish_and_lose_the_holders(cluster, digest));
  cluster.world.run_for(100ms);
  EXPECT_EQ(std::get<Error>(ask_all(cluster, ask::Status{1})).kind, Error::Kind::unavailable);
  forget_lost_disks(cluster);
  for (int look = 0; look < 100; ++look, cluster.world.run_for(200ms))
    ASSERT_EQ(std::get<JobStatus>(ask_all(cluster, ask::Status{1})).digest, digest) << look;
}

TEST(Safety, AJobOfWhichOnlyTheEndIsKnownIsNotDeniedUntilItIsDeleted) {
  Cluster cluster(9);
  job::Digest digest;
  finish_and_lose_the_holders(cluster, digest);
  cluster.world.registry.go_back_to({});
  cluster.world.run_for(20s);
  forget_lost_disks(cluster);
  EXPECT_EQ(std::get<Error>(ask_all(cluster, ask::Status{1})).kind, Error::Kind::failure);
  EXPECT_TRUE(accepted(ask_all(cluster, ask::Delete{1})));
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
}

void finish_with_sums(Cluster& cluster, std::uint64_t skew) {
  job::Job job = Cluster::make_job(1, legs);
  job.grids.emplace_back();
  job.plan.sum_parts = 1;
  for (Cluster::Node& node : cluster.nodes) node.tracer->sum_skew = skew;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  ASSERT_TRUE(cluster.await(1, JobState::done, 20s));
  cluster.world.run_for(2s);
}

TEST(Safety, TheSumsOfARunThatWasNeverConfirmedAreNoCopiesAndProveNothing) {
  Cluster cluster(2), other(2);
  finish_with_sums(cluster, 0);
  finish_with_sums(other, 1);
  const JobStatus done = cluster.status(1);
  ASSERT_EQ(other.status(1).digest, done.digest);
  const auto outcomes = [&] {
    const ask::Outcomes question{1, done.results()};
    return std::get<Confirmed>(cluster.ask(cluster.view().coordinator, question).value().answer).outcomes;
  };
  const Bytes confirmed = outcomes();
  cut_power(cluster);
  for (const std::size_t node : {0, 1})
    cluster.nodes[node].machine->drive.replace_with(other.nodes[node].machine->drive.files());
  start_the_stopped(cluster);
  cluster.world.run_for(1min);
  ASSERT_EQ(cluster.status(1).state, JobState::done) << cluster.status(1).reason;
  EXPECT_EQ(outcomes(), confirmed);
  for (const Cluster::Node& node : cluster.nodes) {
    const store::Holding last = node.store->holdings().back();
    EXPECT_EQ(store::outcome_of(1, last.tally), store::Outcomes(confirmed, 2)[1]);
  }
}

TEST(Health, WaitsForARestartedNodeToCheckItsDisk) {
  Cluster cluster(3);
  cluster.world.conditions.disk.bytes_per_second = 1e5;
  const NodeId slow = cluster.other(0);
  cluster.nodes[slow].machine->kill();
  ASSERT_TRUE(cluster.nodes[slow].machine->drive.append("0000000000000009-00000001.chunks", Bytes(2 * MiB)));
  cluster.start(slow);
  cluster.world.run_for(5s);
  ASSERT_FALSE(cluster.nodes[slow].store->is_checked());
  EXPECT_TRUE(warns(cluster, "still being checked"));
  cluster.world.run_for(1min);
  EXPECT_TRUE(health(cluster).is_healthy);
}

TEST(Health, MissesOneOfTwoHostsThatNameNoZoneUntilItIsForgotten) {
  Cluster cluster(4, 1, 2);
  cluster.nodes[3].machine->kill();
  cluster.world.run_for(15s);
  EXPECT_TRUE(health(cluster).is_healthy);
  cluster.nodes[2].machine->kill();
  cluster.world.run_for(15s);
  EXPECT_TRUE(warns(cluster, "only one zone"));
  ASSERT_TRUE(accepted(cluster.ask(ask::SetService{{"host:3", "host:4"}, membership::Service::forgotten})));
  EXPECT_TRUE(health(cluster).is_healthy);
}

TEST(Health, AndTheJobTellOfAThirdHostThatWasPassedOver) {
  Cluster cluster(5, 1, 2);
  const std::uint64_t capacity = fill(cluster, 4);
  job::Job job = Cluster::make_job(shards, legs);
  job.copies = 3;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  ASSERT_TRUE(cluster.await(1, JobState::done, 20s));
  EXPECT_NE(cluster.status(1).reason.find("the third has no working disk"), std::string::npos);
  EXPECT_TRUE(warns(cluster, "a third zone or host"));
  cluster.nodes[4].machine->drive.capacity_bytes = capacity;
  cluster.world.run_for(30s);
  fill(cluster, 4);  // but now it has its copies
  EXPECT_EQ(cluster.status(1).reason, "");
  EXPECT_TRUE(health(cluster).is_healthy);
}

TEST(Health, CountsWhatACancelledJobHasLost) {
  Cluster cluster(4);
  cluster.submit(1, 1, 1000);
  cluster.world.run_for(3s);
  ASSERT_TRUE(accepted(cluster.ask(ask::Cancel{1})));
  cluster.world.run_for(10s);
  EXPECT_TRUE(health(cluster).is_healthy);
  std::uint32_t stored = 0;
  for (const Cluster::Node& node : cluster.nodes) {
    if (node.store->holdings().empty()) continue;
    stored = node.store->holdings().back().end_leg;
    node.machine->kill();
  }
  cluster.world.run_for(20s);
  EXPECT_EQ(health(cluster).shortage.value().missing, stored);
  EXPECT_TRUE(warns(cluster, "no living copy"));
  start_the_stopped(cluster);
  cluster.world.run_for(10s);
  EXPECT_TRUE(health(cluster).is_healthy);
}

TEST(Health, TellsWhenEtcdHasNoRoomForAnyJob) {
  Cluster cluster(5);
  run_etcd_on_the_first(cluster, 3);
  cluster.nodes[0].etcd_room.bytes = 0;
  cluster.world.run_for(2s);
  EXPECT_TRUE(health(cluster).is_healthy);
  cluster.nodes[1].etcd_room.bytes = 0;
  cluster.world.run_for(2s);
  EXPECT_TRUE(warns(cluster, "no room for a job"));
}

TEST(Health, WaitsForTheFirstRollCallOfEtcd) {
  Cluster cluster(3);
  cluster.world.registry.roll_calls_hang = true;
  cluster.nodes[cluster.view().coordinator].machine->kill();
  cluster.world.run_for(10s);
  EXPECT_TRUE(warns(cluster, "have not all answered"));
}

TEST(Health, LeavesOutSeedsOnADiskThatHangs) {
  Cluster cluster(3);
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, with_seeds(cluster, 1, 1000, 3)})));
  set_latency(cluster, cluster.other(0), 200s);
  cluster.world.run_for(90s);
  EXPECT_EQ(cluster.status(1).shortage.value().seed_copies, 2U);
}

}  // namespace
}  // namespace tidewright::control
