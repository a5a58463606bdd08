// Reconciliation, from submission to deletion, on virtual time.
#include "base/stored.hpp"
#include "control/keys.hpp"
#include "control/messages.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

bool accepted(const Answer& answer) { return std::holds_alternative<Accepted>(answer); }

std::vector<NodeId> holders_of_first_shard(Cluster& cluster, JobId id) {
  const Answer answer = cluster.ask(ask::Locate{id, 0, 1});
  std::vector<NodeId> holders;
  for (const auto& [node, member] : std::get<Locations>(answer).nodes) holders.push_back(node);
  return holders;
}

TEST(Jobs, WithoutFaultsEachShardIsOrderedOnceAndDoneFollowsTheLastChunkPromptly) {
  Cluster cluster(32);
  cluster.submit(1, 64, 5);
  cluster.submit(1, 64, 5);
  cluster.world.run_for(15ms);
  for (const auto& node : cluster.nodes) EXPECT_EQ(node.tracer->orders.size(), 2U);
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.status(1).steps_repeated, 0U);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.least_copies(1, 64, 5) == 2; }, 2s));
  cluster.world.run_for(50ms);

  const JobStatus status = cluster.status(1);
  EXPECT_EQ(status.state, JobState::done);
  EXPECT_EQ(status.steps, 256U * 150);
  EXPECT_EQ(status.counts.steps, status.steps);
  EXPECT_EQ(status.stored_until, 150);
  EXPECT_EQ(status.digest, (job::Digest{64 * 65 / 2, 64 * 4}));
  for (const auto& node : cluster.nodes) EXPECT_EQ(node.tracer->orders.size(), 2U);
  EXPECT_TRUE(cluster.await([&] { return cluster.least_copies(1, 64, 5) == 3; }, 15s));
}

TEST(Jobs, ADeadHomesShardsResumeFromTheirLastChunksOnSeveralNodes) {
  Cluster cluster(8);
  cluster.submit(1, 32, 8);
  cluster.world.run_for(1100ms);
  cluster.nodes[cluster.other(2)].machine->kill();
  cluster.world.run_for(400ms);
  std::size_t heirs = 0;
  for (const auto& node : cluster.nodes) {
    if (node.machine->running() == nullptr || node.tracer->orders.size() == 4) continue;
    ++heirs;
    EXPECT_EQ(node.tracer->orders.back().first_leg, 3U);
    EXPECT_EQ(node.tracer->orders.back().holders.size(), 1U);
  }
  EXPECT_EQ(heirs, 4U);
  ASSERT_TRUE(cluster.await(1, JobState::done, 3s));
  EXPECT_GE(cluster.least_copies(1, 32, 8), 2);
}

// Later shards go to whichever nodes are free first, so in one run of seven a node is two off its share.
TEST(Jobs, AMemberThatWaitsBeginsOnlyWhenAnotherHasEnded) {
  constexpr int runs = 30;
  std::array<double, 4> means{};
  int even_runs = 0;
  for (int seed = 1; seed <= runs; ++seed) {
    Cluster cluster(4, seed);
    job::Job job = Cluster::make_job(4, 3);
    job.field.members = 5;
    job.plan.teams = 2;
    ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
    cluster.world.run_for(500ms);
    for (const auto& node : cluster.nodes) EXPECT_EQ(node.tracer->orders.size(), 2U);
    ASSERT_TRUE(cluster.await(1, JobState::done, 10s));
    std::size_t orders = 0;
    bool is_even = true;
    for (std::size_t node = 0; node < means.size(); ++node) {
      const std::size_t its = cluster.nodes[node].tracer->orders.size();
      orders += its;
      EXPECT_NEAR(static_cast<double>(its), 5, 2);
      is_even &= its >= 4 && its <= 6;
      means[node] += static_cast<double>(its) / runs;
    }
    EXPECT_EQ(orders, 20U);
    even_runs += is_even ? 1 : 0;
  }
  for (const double mean : means) EXPECT_NEAR(mean, 5, 0.5);
  EXPECT_GE(even_runs, 2 * runs / 3);
}

TEST(Jobs, MembersThatShareNodesGiveEachAsManyHomes) {
  Cluster cluster(4);
  job::Job job = Cluster::make_job(4, 3);
  job.field.members = 5;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  cluster.world.run_for(200ms);
  for (const auto& node : cluster.nodes) EXPECT_EQ(node.tracer->orders.size(), 5U);
}

TEST(Jobs, TheHomesOfAMembersLostNodeGoToTheWholeCluster) {
  Cluster cluster(8);
  job::Job job = Cluster::make_job(14, 8);
  job.field.members = 4;
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  cluster.world.run_for(1100ms);
  cluster.nodes[cluster.other(2)].machine->kill();
  cluster.world.run_for(400ms);
  for (const auto& node : cluster.nodes)
    EXPECT_TRUE(node.machine->running() == nullptr || node.tracer->orders.size() == 8);
}

// Ordered all at once, a million shards made a pulse larger than a frame, and each coordinator aborted in
// turn.
TEST(Jobs, ShardsBeyondWhatNodesMayHaveInHandWaitForAHome) {
  Cluster cluster(3);
  cluster.submit(1, 4000, 1);
  cluster.world.run_for(200ms);
  for (const auto& node : cluster.nodes) EXPECT_EQ(node.tracer->orders.size(), 1024U);
  EXPECT_TRUE(cluster.await(1, JobState::done, 20s));
}

TEST(Jobs, OrdersThatWereLostAreGivenAgainThoughTheyFilledTheirNodes) {
  Cluster cluster(2);
  bool lost = false;
  cluster.world.fabric.tap = [&](auto, auto, platform::Channel channel, Bytes& frame) {
    const auto message =
        channel == platform::Channel::control ? decode(platform::Overlay::contents_of(frame)) : std::nullopt;
    const auto* pulse = message ? std::get_if<Pulse>(&*message) : nullptr;
    const auto has_orders = [](const Directive& directive) { return !directive.orders.trace.empty(); };
    if (pulse == nullptr || std::ranges::none_of(pulse->directives, has_orders)) return true;
    lost = true;
    return false;
  };
  cluster.submit(1, 3000, 1);
  cluster.world.run_for(300ms);
  cluster.world.fabric.tap = {};
  EXPECT_TRUE(cluster.await(1, JobState::done, 20s));
  EXPECT_TRUE(lost);
}

// As if an earlier coordinator had written it.
void plant(Cluster& cluster, const JobRecord& record) {
  const NodeId coordinator = cluster.view().coordinator;
  cluster.nodes[coordinator].machine->kill();
  ASSERT_TRUE(
      cluster.world.registry.commit({.put = {{keys::record(record.status.id), stored::encode(record)}}}));
  cluster.start(coordinator);
}

// A full etcd takes no write, not even the one that would delete a job.
TEST(Jobs, SeedsOfEarlierVersionsAndDefinitionsShareTheRegistry) {
  Cluster cluster(2);
  plant(cluster, {.status = {.id = 1}, .seed_pieces = 8192, .definition_bytes = 3 * GiB});
  const Answer answer = cluster.ask(ask::Submit{2, Cluster::make_job(1, 1)});
  EXPECT_NE(std::get<Error>(answer).message.find("delete some"), std::string::npos);
}

// The first three nodes run etcd, and have so many MiB for it.
void leave_room(Cluster& cluster, std::array<std::uint64_t, 3> mebibytes) {
  for (std::size_t node = 0; node < 3; ++node) cluster.nodes[node].etcd_room = {mebibytes[node] * MiB, 3};
  cluster.world.run_for(5s);
}

ask::Submit job_of(JobId id, std::size_t bytes) {
  job::Job job = Cluster::make_job(1, 1);
  job.physics.library.resize(bytes);
  return {id, job};
}

TEST(Jobs, AJobIsRefusedOnlyIfMostMembersHaveNoRoom) {
  Cluster cluster(4);
  leave_room(cluster, {144, 144, 0});
  EXPECT_TRUE(accepted(cluster.ask(job_of(1, 3 * MiB))));
  leave_room(cluster, {1, 1, 0});
  cluster.submit(2, 1, 1);
  cluster.nodes[0].etcd_room = cluster.nodes[1].etcd_room = {};  // they have not said
  cluster.world.run_for(5s);
  cluster.submit(3, 1, 1);
  leave_room(cluster, {9000, 0, 0});
  EXPECT_FALSE(accepted(cluster.ask(ask::Submit{4, Cluster::make_job(1, 1)})));
  EXPECT_TRUE(accepted(cluster.ask(ask::Delete{2})));
}

TEST(Jobs, UploadsWaitForReportsThatShowWhatWasWritten) {
  Cluster cluster(3);
  leave_room(cluster, {2, 2, 2});  // for one
  ASSERT_TRUE(accepted(cluster.ask(job_of(1, MiB))));
  const auto next = job_of(2, MiB);
  const Answer answer = cluster.ask(cluster.view().coordinator, next).value().answer;
  ASSERT_FALSE(accepted(answer));
  EXPECT_EQ(std::get<Error>(answer).kind, Error::Kind::unavailable);
  EXPECT_TRUE(accepted(cluster.ask(next)));
}

TEST(Jobs, TheRoomForEntriesCountsWholeFilesOfTheLog) {
  constexpr std::uint64_t file = log_file_bytes;
  EXPECT_EQ(room_for_entries(40 * MiB, 60 * MiB), 40 * MiB);
  EXPECT_EQ(room_for_entries(40 * MiB, 9 * MiB), 9 * MiB);
  EXPECT_EQ(room_for_entries(file + 20 * MiB, 9 * MiB), 20 * MiB);
  EXPECT_EQ(room_for_entries(2 * file + 20 * MiB, 9 * MiB), file + 9 * MiB);
  EXPECT_EQ(room_for_entries(0, 0), 0);
}

// Each member has less free than its log's next file takes, and is at the end of this one.
void end_the_logs(Cluster& cluster) {
  for (std::size_t node = 0; node < 3; ++node)
    cluster.nodes[node].etcd_room = {room_for_entries(42 * MiB, 0), 3};
  cluster.world.run_for(5s);
}

TEST(Jobs, NothingIsTakenThatMayFillAMembersDisk) {
  Cluster cluster(3);
  end_the_logs(cluster);
  EXPECT_FALSE(accepted(cluster.ask(job_of(1, 0))));
  EXPECT_TRUE(cluster.world.registry.peek(keys::data(1)).empty());
}

TEST(Jobs, DefinitionsThatWouldFillTheRegistryAreRefusedUntilAJobIsDeleted) {
  Cluster cluster(3);
  cluster.submit(1, 1, 1);
  ASSERT_TRUE(cluster.await(1, JobState::done, 30s));
  auto record = stored::decode<JobRecord>(cluster.world.registry.peek(keys::record(1)).at(0).value).value();
  EXPECT_EQ(record.definition_bytes, cluster.world.registry.peek(keys::definition(1)).at(0).value.size());
  record.definition_bytes = 5 * GiB;
  cluster.nodes[cluster.view().coordinator].machine->kill();
  ASSERT_TRUE(cluster.world.registry.commit({.put = {{keys::record(1), stored::encode(record)}}}));
  EXPECT_FALSE(accepted(cluster.ask(ask::Submit{2, Cluster::make_job(1, 1)})));
  ASSERT_TRUE(accepted(cluster.ask(ask::Delete{1})));
  cluster.submit(2, 1, 1);
}

TEST(Jobs, AHomeThatWakesGivesUpItsShards) {
  Cluster cluster(8);
  cluster.submit(1, 16, 40);
  cluster.world.run_for(500ms);
  const Cluster::Node& sleeper = cluster.nodes[cluster.other(3)];
  sleeper.process().loop.pause();
  cluster.world.run_for(4s);
  sleeper.process().loop.resume();
  cluster.world.run_for(1s);
  EXPECT_TRUE(sleeper.tracer->activities().front().shards.empty());
  EXPECT_TRUE(cluster.await(1, JobState::done, 15s));
}

TEST(Jobs, ShardsCrowdedOntoTwoSurvivorsSpreadOutWhenTheOthersReturn) {
  Cluster cluster(8);
  cluster.submit(1, 16, 60);
  std::vector<NodeId> victims;
  for (std::size_t nth = 1; nth < 7; ++nth) victims.push_back(cluster.other(nth));
  for (const NodeId victim : victims) cluster.nodes[victim].machine->kill();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.nodes[cluster.other(0)].tracer->activities().front().shards.size(), 8U);
  for (const NodeId victim : victims) cluster.start(victim);
  cluster.world.run_for(4s);
  for (const auto& node : cluster.nodes) EXPECT_EQ(node.tracer->activities().front().shards.size(), 2U);
  EXPECT_TRUE(cluster.await(1, JobState::done, 20s));
}

TEST(Jobs, TheClaimsOfANodeThatLostItsDiskDoNotFinishAJob) {
  Cluster cluster(4);
  cluster.submit(1, 8, 3);
  // Its last chunks have been reported, and its partner's have not.
  const NodeId victim = cluster.other(1), straggler = (victim + 1) % 4;
  cluster.world.run_for(750ms);
  cluster.nodes[straggler].process().loop.pause();
  cluster.world.run_for(400ms);
  cluster.nodes[victim].machine->lose_power();
  cluster.nodes[victim].machine->drive.replace_with({});
  cluster.nodes[straggler].process().loop.resume();
  ASSERT_TRUE(cluster.await(1, JobState::done, 10s));
  EXPECT_GE(cluster.least_copies(1, 8, 3), 2);
}

TEST(Jobs, AChunkIsNoDearerForAllThatANodeHoldsAlready) {
  Cluster cluster(2);
  const auto processor_time_of = [&](JobId id, std::uint32_t shards, std::uint32_t legs) {
    const std::clock_t began = std::clock();
    cluster.submit(id, shards, legs);
    EXPECT_TRUE(cluster.await(id, JobState::done, 10min));
    return std::clock() - began;
  };
  const std::clock_t when_empty = processor_time_of(1, 2, 300);
  processor_time_of(2, 5000, 1);
  EXPECT_LT(processor_time_of(3, 2, 300), 10 * when_empty);
}

TEST(Jobs, ADoneJobThatLosesEveryCopyOfAShardIsRepairingUntilItIsTracedAgain) {
  Cluster cluster(6);
  cluster.submit(1, 6, 3);
  ASSERT_TRUE(cluster.await(1, JobState::done, 2s));
  const JobStatus before = cluster.status(1);
  for (const NodeId holder : holders_of_first_shard(cluster, 1)) {
    cluster.nodes[holder].machine->kill();
    cluster.nodes[holder].machine->drive.replace_with({});
    cluster.start(holder);
  }
  ASSERT_TRUE(cluster.await(1, JobState::repairing, 2s));
  ASSERT_TRUE(cluster.await(1, JobState::done, 10s));
  EXPECT_GE(cluster.least_copies(1, 6, 3), 2);
  EXPECT_EQ(cluster.status(1).digest, before.digest);
  EXPECT_EQ(cluster.status(1).elapsed_s, before.elapsed_s);
}

TEST(Jobs, CrashesFromBeforeAJobWasDoneDoNotStopItsRepair) {
  Cluster cluster(6);
  cluster.submit(1, 6, 3);
  ASSERT_TRUE(cluster.await(1, JobState::done, 2s));
  for (const char* address : {"a:1", "b:1"}) cluster.ask(ask::Crashed{{1, address, "SIGSEGV"}});
  for (const NodeId holder : holders_of_first_shard(cluster, 1)) {
    cluster.nodes[holder].machine->kill();
    cluster.nodes[holder].machine->drive.replace_with({});
    cluster.start(holder);
  }
  ASSERT_TRUE(cluster.await(1, JobState::repairing, 2s));
  EXPECT_TRUE(cluster.await(1, JobState::done, 10s));
}

TEST(Jobs, AClusterThatLosesPowerResumesWithoutStartingOver) {
  Cluster cluster(5);
  cluster.submit(1, 10, 10);
  cluster.world.run_for(1700ms);
  for (auto& node : cluster.nodes) node.machine->lose_power();
  for (std::size_t node = 0; node < 5; ++node, cluster.world.run_for(200ms)) cluster.start(node);
  ASSERT_TRUE(cluster.await(1, JobState::done, 6s));
  for (const auto& node : cluster.nodes) {
    EXPECT_EQ(node.tracer->orders.size(), 2U);
    for (const auto& order : node.tracer->orders) EXPECT_EQ(order.first_leg, 5U);
  }
}

TEST(Jobs, PausesWithAReasonAndResumes) {
  Cluster cluster(2);
  cluster.submit(1, 2, 30);
  const NodeId other = cluster.other(0);
  const auto expect_pause = [&](const std::string& words) {
    ASSERT_TRUE(cluster.await(1, JobState::paused, 3s)) << words;
    EXPECT_NE(cluster.status(1).reason.find(words), std::string::npos) << cluster.status(1).reason;
  };

  cluster.nodes[other].tracer->trouble = Error{Error::Kind::unavailable, "cannot read winds.nc"};
  expect_pause("winds.nc");
  cluster.nodes[other].machine->kill();
  cluster.world.run_for(500ms);
  expect_pause("too few nodes");
  EXPECT_FALSE(
      accepted(cluster.ask(cluster.view().coordinator, ask::Submit{2, Cluster::make_job(1, 1)})->answer));
  cluster.start(other);
  ASSERT_TRUE(cluster.await(1, JobState::running, 3s));
  cluster.nodes[other].machine->drive.capacity_bytes = 0;
  expect_pause("space");
  cluster.nodes[other].machine->drive.capacity_bytes = 1024 * GiB;
  EXPECT_TRUE(cluster.await(1, JobState::done, 20s));
}

TEST(Jobs, WithoutTheRegistryNothingIsDoneButEveryNodeStillAnswers) {
  Cluster cluster(4);
  cluster.submit(1, 4, 3);
  cluster.world.registry.down = true;
  cluster.world.run_for(5s);
  for (NodeId node = 0; node < 4; ++node) {
    const auto reply = cluster.ask(node, ask::Status{1});
    EXPECT_FALSE(reply->confirmed);
    EXPECT_EQ(std::get<JobStatus>(reply->answer).state, JobState::paused);
    EXPECT_EQ(std::get<JobStatus>(reply->answer).reason, no_quorum);
    EXPECT_TRUE(std::holds_alternative<job::Job>(cluster.ask(node, ask::Definition{1})->answer));
    EXPECT_EQ(std::get<Locations>(cluster.ask(node, ask::Locate{1, 0, 4, true})->answer).copies.size(), 2U);
  }
  cluster.world.registry.down = false;
  EXPECT_TRUE(cluster.await(1, JobState::done, 5s));
}

TEST(Jobs, TheNinthWaitsItsTurnAndFatalTroubleFails) {
  Cluster cluster(4);
  for (JobId id = 1; id <= 9; ++id) cluster.submit(id, 4, 100);
  cluster.world.run_for(200ms);
  EXPECT_EQ(cluster.status(8).state, JobState::running);
  EXPECT_EQ(cluster.status(9).state, JobState::queued);
  EXPECT_TRUE(accepted(cluster.ask(ask::Cancel{1})));
  EXPECT_EQ(cluster.status(1).state, JobState::cancelled);
  EXPECT_TRUE(cluster.await(9, JobState::running, 200ms));
  cluster.nodes[2].tracer->trouble = Error{Error::Kind::failure, "particle 3 crashed"};
  ASSERT_TRUE(cluster.await(9, JobState::failed, 500ms));
  EXPECT_EQ(cluster.status(9).reason, "particle 3 crashed");
}

TEST(Jobs, DeletionReachesANodeThatWasAway) {
  Cluster cluster(4);
  cluster.submit(1, 4, 2);
  ASSERT_TRUE(cluster.await(1, JobState::done, 2s));
  const NodeId away = cluster.other(0);
  cluster.nodes[away].machine->kill();
  EXPECT_TRUE(accepted(cluster.ask(ask::Delete{1})));
  EXPECT_TRUE(cluster.nodes[cluster.other(1)].store->jobs().empty());
  EXPECT_EQ(std::get<Error>(cluster.ask(ask::Status{1})).kind, Error::Kind::bad_input);
  EXPECT_TRUE(cluster.world.registry.peek("data/").empty());
  cluster.nodes[cluster.view().coordinator].machine->kill();
  cluster.start(away);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.nodes[away].store->jobs().empty());
}

TEST(Jobs, ALargeDefinitionAndSeedFileSurviveAFlakyRegistryAndANewCoordinator) {
  Cluster cluster(3);
  cluster.world.conditions.registry.error_chance = 0.2;
  job::Job job = Cluster::make_job(1, 1);
  job.physics.library.resize(3 * MiB);
  job.seeding = {.count = 2 * seeds_per_piece(0) + 100, .listed = true};
  job.plan.shard_size = 10000;
  for (std::uint32_t piece = 0; piece < 3; ++piece) {
    EXPECT_FALSE(accepted(cluster.ask(ask::Submit{1, job})));
    std::vector<job::Seed> rows(piece < 2 ? seeds_per_piece(0) : 100);
    for (std::size_t row = 0; row < rows.size(); ++row) rows[row].release = piece * seeds_per_piece(0) + row;
    ASSERT_TRUE(accepted(cluster.ask(ask::UploadSeeds{1, piece, job::pack_seeds(rows)})));
  }
  ASSERT_TRUE(accepted(cluster.ask(ask::Submit{1, job})));
  cluster.nodes[cluster.view().coordinator].machine->kill();
  ASSERT_TRUE(cluster.await(1, JobState::done, 60s));
  for (const auto& node : cluster.nodes) {
    if (node.machine->running() == nullptr) continue;
    ASSERT_FALSE(node.tracer->orders.empty());
    for (const auto& order : node.tracer->orders) {
      ASSERT_EQ(order.seeds.size(), job.trajectories_of(order.shard).size());
      EXPECT_EQ(order.seeds.back().release, job.trajectories_of(order.shard).end - 1);
    }
  }
}

TEST(Jobs, AnotherEnginesJobIsRefused) {
  Cluster cluster(2);
  job::Job job = Cluster::make_job(1, 1);
  job.engine = "0.0.0";
  EXPECT_NE(std::get<Error>(cluster.ask(ask::Submit{1, job})).message.find("0.0.0"), std::string::npos);
  EXPECT_EQ(std::get<Error>(cluster.ask(ask::Status{1})).kind, Error::Kind::bad_input);
}

TEST(Jobs, FinishesThoughOneFrameInTenIsLost) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Cluster cluster(9, seed);
    cluster.world.conditions.network.loss_chance = 0.1;
    cluster.world.conditions.network.reorder_chance = 0.1;
    cluster.submit(1, 18, 4);
    ASSERT_TRUE(cluster.await(1, JobState::done, 60s)) << seed;
    EXPECT_GE(cluster.least_copies(1, 18, 4), 2);
  }
}

}  // namespace
}  // namespace tidewright::control
