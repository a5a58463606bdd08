// What was stored stands on the nodes' own disks, whatever becomes of the registry.
#include "base/stored.hpp"
#include "control/keys.hpp"
#include "control/messages.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control {
namespace {

using namespace losses;

TEST(Deeds, AJobIsDoneOnItsOwnDisksBeforeTheRegistryIsTold) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Cluster cluster(4, seed);
    std::optional<job::Digest> digest;
    cluster.world.registry.on_commit = [&](const auto& transaction) {
      for (const auto& [key, value] : transaction.put)
        if (key == keys::record(1) && !digest) digest = stored::decode<JobRecord>(value)->status.digest;
    };
    cluster.submit(1, shards, legs);
    ASSERT_TRUE(cluster.world.run_until([&] { return digest.has_value(); }, 10s));
    cut_power(cluster);
    cluster.world.registry.go_back_to({});
    start_the_stopped(cluster);
    cluster.world.run_for(1s);
    expect_done(cluster, 1, *digest);
    EXPECT_EQ(std::get<JobStatus>(ask_all(cluster, ask::Status{1})).share_stepped_or_done(), 1);
  }
}

TEST(Deeds, NodesThatStayUpGiveANewOrOlderRegistryAllThatItLacks) {
  for (const int kept : {0, 1, 2}) {
    Cluster cluster(4);
    std::vector<Backup> backups = {{}, cluster.world.registry.backup()};
    cluster.submit(1, shards, legs);
    cluster.submit(2, shards, 1000);
    finish(cluster, 3);
    cluster.submit(4, shards, legs);
    backups.push_back(cluster.world.registry.backup());
    ASSERT_TRUE(cluster.await(4, JobState::done, 10s));
    const job::Digest digest = cluster.status(4).digest.value();
    ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Cancel{2})));
    ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Delete{3})));
    if (kept == 1) {  // so that the epoch goes back too
      const NodeId coordinator = cluster.view().coordinator;
      cluster.nodes[coordinator].machine->kill();
      cluster.start(coordinator);
    }
    cluster.world.run_for(10s);

    cluster.world.registry.go_back_to(backups[kept]);
    cluster.world.run_for(15s);
    expect_done(cluster, 1, digest);
    expect_done(cluster, 4, digest);
    EXPECT_EQ(std::get<JobStatus>(ask_all(cluster, ask::Status{2})).state, JobState::cancelled);
    EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{3})));
    const auto all = std::get<ClusterStatus>(ask_all(cluster, ask::Cluster{}));
    EXPECT_EQ(all.jobs.size(), 3U);
    EXPECT_EQ(std::ranges::count(all.nodes, true, &NodeStatus::ready), 4);
  }
}

// A coordinator of the lost registry may still be calling, and epochs come again.
TEST(Deeds, ANodeJoinsThoughItHeardItsEpochFromAnotherAsItTookTheLead) {
  Cluster cluster(1);
  platform::Network& old = cluster.world.add_machine("old:1").start_client().network;
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  bool has_called = false;
  cluster.world.registry.on_commit = [&](const auto& transaction) {
    const auto takes_lead = [](const auto& put) { return put.first == keys::lead; };
    if (std::ranges::none_of(transaction.put, takes_lead) || std::exchange(has_called, true)) return;
    Pulse pulse;
    pulse.beat.epoch = cluster.world.registry.backup().revision;
    pulse.beat.coordinator = 7;
    old.send(old.peer(cluster.nodes[0].machine->address), platform::Channel::control, encode(pulse));
  };
  start_the_stopped(cluster);
  EXPECT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 60s));
  EXPECT_TRUE(has_called);
}

TEST(Deeds, AnOldDiskDoesNotBringBackADeletedJob) {
  Cluster cluster(3);
  finish(cluster, 1);
  cluster.world.run_for(10s);
  const sim::Drive::Files old = cluster.nodes[0].machine->drive.files();
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Delete{1})));
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  cluster.nodes[0].machine->drive.replace_with(old);
  cluster.nodes[1].machine->drive.replace_with({});
  start_the_stopped(cluster);
  forget_lost_disks(cluster);
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  cluster.world.run_for(10s);
  for (const Cluster::Node& node : cluster.nodes) {
    EXPECT_TRUE(node.store->jobs().empty() && node.store->deeds().empty());
    EXPECT_TRUE(node.store->buried().contains(1));
  }
}

// It is acknowledged, or the client gives up; and then all is lost but the disks. One node was away.
void expect_deletion_to_hold(const std::function<void(sim::Drive&)>& harm, bool must_succeed) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Cluster cluster(3, seed);
    finish(cluster, 1);
    cluster.world.run_for(10s);
    cluster.nodes[cluster.other(0)].machine->kill();
    cluster.world.run_for(5s + seed * 1s);
    for (Cluster::Node& node : cluster.nodes) harm(node.machine->drive);
    const auto erase = [&] {
      for (const Duration end = cluster.world.now() + 10s; cluster.world.now() < end;) {
        cluster.send(cluster.view().coordinator, ask::Delete{1, true});
        cluster.world.run_until([&] { return cluster.reply.has_value(); }, 4s);
        if (cluster.reply && std::holds_alternative<Accepted>(cluster.reply->answer)) return true;
      }
      return false;
    };
    const auto mend = [&] {
      for (Cluster::Node& node : cluster.nodes) {
        node.machine->drive.capacity_bytes = GiB;
        node.machine->drive.sync_failure_chance = 0;
      }
    };
    if (!erase()) {
      ASSERT_FALSE(must_succeed);
      ASSERT_TRUE(cluster.reply);
      EXPECT_NE(std::get<Error>(cluster.reply->answer).message.find("no disk"), std::string::npos);
      for (const Cluster::Node& node : cluster.nodes)
        EXPECT_TRUE(node.machine->running() == nullptr || node.store->jobs().empty());
      mend();
      ASSERT_TRUE(erase());
    }
    cut_power(cluster);
    mend();
    cluster.world.registry.go_back_to({});
    start_the_stopped(cluster);
    cluster.world.run_for(15s);
    EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  }
}

TEST(Deeds, ADeletionIsAcknowledgedOnlyOnceADiskHasNotedIt) {
  expect_deletion_to_hold([](sim::Drive& drive) { drive.capacity_bytes = 0; }, false);
  expect_deletion_to_hold([](sim::Drive& drive) { drive.sync_failure_chance = 1; }, false);
}

TEST(Deeds, ADeletionIsNotedInTheRoomThatItMakes) {
  expect_deletion_to_hold(
      [](sim::Drive& drive) {
        ASSERT_TRUE(drive.append("0000000000000001.job", Bytes(32 * KiB)));
        drive.capacity_bytes = drive.used_bytes();
      },
      true);
}

// A node keeps restarting, so the coordinator waits for what it may have to tell.
TEST(Deeds, AListThatLacksJobsWhichAreComingBackSaysSo) {
  Cluster cluster(4);
  finish(cluster, 1);
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  bool are_deeds_slow = true;
  cluster.world.fabric.tap = [&](std::size_t, std::size_t, platform::Channel channel, Bytes& frame) {
    if (!are_deeds_slow || channel != platform::Channel::control) return true;
    const std::optional<Message> message = decode(platform::Overlay::contents_of(frame));
    return !message || !std::holds_alternative<FetchDeed>(*message);
  };
  start_the_stopped(cluster);
  ASSERT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 10s));
  const std::string coordinator = cluster.view().members[cluster.view().coordinator].address;
  const auto address = [](const Cluster::Node& node) { return node.machine->address; };
  cluster.send(std::ranges::find(cluster.nodes, coordinator, address) - cluster.nodes.begin(),
               ask::Cluster{});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.reply.has_value(); }, 5s));
  const auto early = std::get<ClusterStatus>(cluster.reply->answer);
  ASSERT_TRUE(early.jobs.empty());
  EXPECT_NE(early.trouble.find("not listed"), std::string::npos);

  are_deeds_slow = false;
  cluster.world.run_for(20s);
  const auto late = std::get<ClusterStatus>(ask_all(cluster, ask::Cluster{}));
  EXPECT_EQ(late.jobs.size(), 1U);
  EXPECT_EQ(late.trouble, "");
}

TEST(Deeds, OrInTheRoomThatIsSparedForEtcd) {
  expect_deletion_to_hold([](sim::Drive& drive) { drive.spares_all = true; }, true);
}

TEST(Deeds, AnotherClustersJobIsNeitherTakenNorRemoved) {
  Cluster cluster(2);
  finish(cluster, 1);
  cluster.world.run_for(1s);
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  for (Cluster::Node& node : cluster.nodes) node.cluster_id = 2;
  start_the_stopped(cluster);
  cluster.world.run_for(30s);
  EXPECT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Begin{})));
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  EXPECT_EQ(cluster.least_copies(1, shards, legs), 2);
  EXPECT_TRUE(cluster.nodes[0].machine->drive.files().contains("0000000000000001.job"));
}

TEST(Deeds, WhateverIsDamagedInTheRegistryIsWrittenAgain) {
  for (const std::string& prefix : {keys::record(1), keys::data(1), keys::roster, std::string()}) {
    Cluster cluster(3);
    const job::Digest digest = finish(cluster, 1);
    finish(cluster, 2);
    cut_power(cluster);
    damage(cluster, prefix);
    for (Cluster::Node& node : cluster.nodes) remove_files(node, ".chunks");
    start_the_stopped(cluster);
    cluster.world.run_for(1s);
    for (const JobId id : {1, 2}) expect_done(cluster, id, digest);
    EXPECT_EQ(std::ranges::count(cluster.world.registry.peek(""), true, &platform::Registry::Entry::damaged),
              0);
  }
}

TEST(Deeds, ARecordThatIsLostEverywhereCostsOnlyItsOwnJob) {
  Cluster cluster(2);
  const job::Digest digest = finish(cluster, 1);
  finish(cluster, 2);
  cut_power(cluster);
  damage(cluster, keys::record(2));
  for (Cluster::Node& node : cluster.nodes) remove_files(node, "2.job");
  start_the_stopped(cluster);
  cluster.world.run_for(11min);
  expect_done(cluster, 1, digest);
  EXPECT_NE(std::get<Error>(ask_all(cluster, ask::Status{2})).message.find("damaged"), std::string::npos);
  EXPECT_EQ(cluster.least_copies(2, shards, legs), 2);
  EXPECT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{2, true})));
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.least_copies(2, shards, legs), 0);
}

// As for the jobs that 0.4.0 stored, which have none.
TEST(Deeds, OnesThatAreMissingOrDamagedAreMadeAgain) {
  Cluster cluster(2);
  const job::Digest digest = finish(cluster, 1);
  cluster.world.run_for(1s);
  remove_files(cluster.nodes[0], ".job");
  sim::Drive::Files files = cluster.nodes[1].machine->drive.files();
  files.at("0000000000000001.job").bytes.at(100) ^= std::byte{1};
  cluster.nodes[1].machine->drive.replace_with(files);
  cluster.world.run_for(20s);
  for (const NodeId lost : {0, 1}) {
    cut_power(cluster);
    cluster.world.registry.go_back_to({});
    remove_files(cluster.nodes[lost], ".job");
    start_the_stopped(cluster);
    cluster.world.run_for(1s);
    expect_done(cluster, 1, digest);
  }
}

TEST(Deeds, ADefinitionIsServedWithoutTheRegistryAfterARestart) {
  Cluster cluster(6);
  cluster.submit(1, 1, 1);
  ASSERT_TRUE(cluster.await(1, JobState::done, 10s));
  cut_power(cluster);
  start_the_stopped(cluster);
  cluster.world.run_for(5s);
  cluster.world.registry.down = true;
  const NodeId coordinator = cluster.view().coordinator;
  const auto is_served = [&] {
    return cluster.ask(coordinator, ask::Definition{1}) &&
           std::holds_alternative<job::Job>(cluster.reply->answer);
  };
  EXPECT_TRUE(cluster.await(is_served, 8s));
}

TEST(Deeds, EveryJobThatWasDoneOutlastsRandomLosses) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Cluster cluster(3 + random() % 3, seed);
    std::map<JobId, job::Digest> done;
    std::set<JobId> deleted;
    std::vector<Backup> backups(1);
    std::vector<std::vector<sim::Drive::Files>> disks(cluster.nodes.size(), {{}});
    for (JobId id = 1; id <= 6; ++id) {
      ASSERT_TRUE(std::holds_alternative<Accepted>(
          ask_all(cluster, ask::Submit{id, Cluster::make_job(shards, legs)})));
      backups.push_back(cluster.world.registry.backup());
      for (std::size_t node = 0; node < disks.size(); ++node)
        disks[node].push_back(cluster.nodes[node].machine->drive.files());
      const auto status = [&] { return std::get<JobStatus>(ask_all(cluster, ask::Status{id})); };
      ASSERT_TRUE(cluster.await([&] { return status().state == JobState::done; }, 60s));
      done[id] = status().digest.value();
      if (const JobId victim = 1 + random() % 12; done.erase(victim) > 0) {
        ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{victim, true})));
        deleted.insert(victim);
      }

      const std::size_t node = random() % disks.size();
      random() % 2 == 0 ? cut_power(cluster) : cluster.nodes[node].machine->lose_power();
      cluster.nodes[node].machine->drive.replace_with(disks[node][random() % disks[node].size()]);
      if (random() % 4 == 0) damage(cluster, keys::record(1 + random() % id));
      if (random() % 3 != 0) cluster.world.registry.go_back_to(backups[random() % backups.size()]);
      start_the_stopped(cluster);
      cluster.world.run_for(15s);
      forget_lost_disks(cluster);
      for (const auto& [each, digest] : done) expect_done(cluster, each, digest);
      for (const JobId each : deleted) EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{each})));
    }
  }
}

TEST(Repair, ResultsThatComeOutDifferentlyAreNeverStoredAndDoneStands) {
  Cluster cluster(5);
  cluster.submit(1, 1, legs);
  ASSERT_TRUE(cluster.await(1, JobState::done, 10s));
  const job::Digest digest = cluster.status(1).digest.value();
  std::vector<Cluster::Node*> holders, others;
  for (Cluster::Node& node : cluster.nodes)
    (node.store->holdings().empty() ? others : holders).push_back(&node);
  for (Cluster::Node* node : holders) node->machine->kill();
  for (Cluster::Node* node : others) node->tracer->skew = 1;
  for (int second = 0; second < 100; ++second, cluster.world.run_for(1s))
    for (Cluster::Node* node : others) ASSERT_TRUE(node->store->readable().empty());
  JobStatus status = cluster.status(1);
  EXPECT_EQ(status.state, JobState::repairing);
  EXPECT_EQ(status.digest, digest);
  EXPECT_NE(status.reason.find("differ from those that were confirmed"), std::string::npos) << status.reason;

  for (Cluster::Node* node : others) node->tracer->skew = 0;
  EXPECT_TRUE(cluster.await(1, JobState::done, 100s));
  EXPECT_EQ(cluster.status(1).digest, digest);
  cluster.world.run_for(10s);
  for (Cluster::Node* node : others)
    for (const auto& [name, file] : node->machine->drive.files()) EXPECT_FALSE(name.ends_with(".remade"));
}

TEST(Repair, AShardThatCameOutDifferentlyIsNextTracedFromItsFirstLeg) {
  Cluster cluster(2);
  cluster.submit(1, 1, legs);
  ASSERT_TRUE(cluster.await(1, JobState::done, 10s));
  cut_power(cluster);
  for (Cluster::Node& node : cluster.nodes) {
    sim::Drive::Files files = node.machine->drive.files();
    for (auto& [name, file] : files)
      if (name.ends_with(".chunks")) file.bytes.at(file.bytes.size() - 20) ^= std::byte{1};
    node.machine->drive.replace_with(files);
  }
  start_the_stopped(cluster);
  for (Cluster::Node& node : cluster.nodes) node.tracer->skew = 1;
  cluster.world.run_for(100s);
  std::multiset<std::uint32_t> first_legs;
  for (Cluster::Node& node : cluster.nodes)
    for (const ledger::TraceOrder& order : node.tracer->orders) first_legs.insert(order.first_leg);
  EXPECT_EQ(first_legs, (std::multiset{0U, legs - 1}));
}

// Their hashes are more than one write to the registry takes.
TEST(Repair, EachOfVeryManyShardsHasItsOwnProofInTheRegistry) {
  constexpr std::uint32_t many = 70'000;
  Cluster cluster(2);
  finish(cluster, 1);
  cut_power(cluster);
  const Bytes outcomes = store::Outcomes::encode(std::vector<std::uint64_t>(many, 5));
  Backup backup = cluster.world.registry.backup();
  KeptRecord kept{stored::decode<JobRecord>(backup.entries.at(keys::record(1)).value).value(), outcomes};
  kept.record.status.id = 2;
  kept.record.outline.seeding.count = 4 * many;
  start_the_stopped(cluster);
  const store::Stamp stamp{store::Rank::done, kept.record.status.digest->low};
  cluster.nodes[0].store->file(
      2, {encode_definition(Cluster::make_job(many, legs)), stored::encode(kept), stamp});
  ASSERT_TRUE(cluster.world.run_until(
      [&] { return cluster.world.registry.peek(keys::outcomes(2)).size() == 2; }, 30s));
  cut_power(cluster);
  for (Cluster::Node& node : cluster.nodes) remove_files(node, ".job");
  start_the_stopped(cluster);
  const Answer answer = ask_all(cluster, ask::Outcomes{2, stamp.results + 1});
  EXPECT_TRUE(std::get<Confirmed>(answer).outcomes == outcomes);
}

TEST(Repair, AJobWhoseOutcomesAreLostEverywhereIsReadByItsDigest) {
  Cluster cluster(2);
  const job::Digest digest = finish(cluster, 1);
  const auto outcomes = [&] {
    cluster.send(cluster.view().coordinator, ask::Outcomes{1, digest.low + 1});
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.reply.has_value(); }, 5s));
    return std::get<Confirmed>(cluster.reply.value().answer).outcomes;
  };
  const Bytes before = outcomes();
  cut_power(cluster);
  damage(cluster, keys::outcomes(1));
  for (Cluster::Node& node : cluster.nodes) remove_files(node, ".job");
  start_the_stopped(cluster);
  expect_done(cluster, 1, digest);
  EXPECT_EQ(outcomes(), before);
}

TEST(Repair, AJobThatIsNotBeingTracedKeepsTwoCopiesOfWhatItStored) {
  for (const JobState state : {JobState::cancelled, JobState::failed, JobState::paused}) {
    Cluster cluster(4);
    cluster.submit(1, shards, 1000);
    ASSERT_TRUE(cluster.await([&] { return cluster.status(1).stored_until >= 30 * legs; }, 10s));
    if (state == JobState::cancelled) cluster.ask(ask::Cancel{1});
    if (state == JobState::failed) cluster.nodes[0].tracer->trouble = Error{Error::Kind::failure, "it threw"};
    if (state == JobState::paused) {  // as another version's job is
      cut_power(cluster);
      Backup backup = cluster.world.registry.backup();
      Bytes& value = backup.entries.at(keys::record(1)).value;
      JobRecord record = stored::decode<JobRecord>(value).value();
      record.outline.engine = "0.4.0";
      value = stored::encode(record);
      cluster.world.registry.go_back_to(backup);
      start_the_stopped(cluster);
    }
    ASSERT_TRUE(cluster.await(1, state, 10s));
    cluster.world.run_for(10s);
    if (state == JobState::paused) {
      EXPECT_TRUE(cluster.status(1).reason.ends_with(": submit it again")) << "there is no way back";
    }
    const double stored_until = cluster.status(1).stored_until;
    EXPECT_GE(stored_until, 30 * legs);
    for (std::size_t node = 0; node < 4; ++node) {
      cluster.nodes[node].machine->kill();
      cluster.nodes[node].machine->drive.replace_with({});
      cluster.start(node);
      cluster.world.run_for(15s);
      EXPECT_EQ(cluster.status(1).stored_until, stored_until);
    }
    cut_power(cluster);
    for (Cluster::Node& node : cluster.nodes) remove_files(node, ".chunks");
    start_the_stopped(cluster);
    EXPECT_EQ(cluster.status(1).stored_until, 0);
  }
}

TEST(Repair, AJobThatEndsWhileItsHoldersAreAwayShowsWhatTheyBringBack) {
  Cluster cluster(4);
  cluster.submit(1, shards, 1000);
  ASSERT_TRUE(cluster.await([&] { return cluster.status(1).stored_until >= 30 * legs; }, 10s));
  const JobStatus before = cluster.status(1);
  cut_power(cluster);
  cluster.start(0);
  ASSERT_TRUE(cluster.await(1, JobState::paused, 60s));
  cluster.ask(ask::Cancel{1});
  ASSERT_EQ(cluster.status(1).stored_until, 0);
  start_the_stopped(cluster);
  cluster.world.run_for(15s);
  const JobStatus after = cluster.status(1);
  EXPECT_EQ(after.state, JobState::cancelled);
  EXPECT_GE(after.stored_until, before.stored_until);
  EXPECT_GE(after.steps, before.steps);
  EXPECT_GE(after.stored_bytes, before.stored_bytes);
}

TEST(Repair, APausedJobKeepsNoOtherFromItsThirdCopy) {
  Cluster cluster(4);
  for (Cluster::Node& node : cluster.nodes)
    node.tracer->troubles[1] = Error{Error::Kind::unavailable, "its wind is away"};
  cluster.submit(1, shards, 1'000'000);
  ASSERT_TRUE(cluster.await(1, JobState::paused, 10s));
  finish(cluster, 2);
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster.least_copies(2, shards, legs), 3);
}

TEST(Repair, CopiesOnADiskThatHangsDoNotCountUntilItAnswers) {
  Cluster cluster(3);
  const job::Digest digest = finish(cluster, 1);
  for (const std::size_t node : {1, 2}) set_latency(cluster, node, 200s);
  cluster.world.run_for(55s);
  EXPECT_EQ(cluster.status(1).state, JobState::done);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.status(1).state, JobState::repairing);
  EXPECT_NE(cluster.status(1).reason.find("has not answered"), std::string::npos) << cluster.status(1).reason;
  for (const std::size_t node : {1, 2}) set_latency(cluster, node, 1ms);
  cluster.world.run_for(300s);
  EXPECT_EQ(cluster.status(1).state, JobState::done);
  expect_done(cluster, 1, digest);
}

TEST(Repair, WhatADiskThatHangsHeldIsCopiedFromTheOther) {
  for (std::size_t hung = 0; hung < 4; ++hung) {
    Cluster cluster(4);
    finish(cluster, 1);
    set_latency(cluster, hung, 1h);
    cluster.world.run_for(120s);
    EXPECT_EQ(cluster.status(1).state, JobState::done);
    cluster.nodes[hung].machine->kill();
    EXPECT_GE(cluster.least_copies(1, shards, legs), 2) << hung;
  }
}

// Returns once the nodes have begun to trace the job again.
void lose_all_results(Cluster& cluster, std::uint32_t shards_of_job, std::uint32_t legs_of_job) {
  cluster.submit(1, shards_of_job, legs_of_job);
  ASSERT_TRUE(cluster.await(1, JobState::done, 100s));
  cut_power(cluster);
  for (Cluster::Node& node : cluster.nodes) remove_files(node, ".chunks");
  start_the_stopped(cluster);
  ASSERT_TRUE(cluster.await([&] { return !cluster.nodes.back().tracer->orders.empty(); }, 20s));
}

TEST(Repair, ItGoesOnUnderANewCoordinator) {
  Cluster cluster(4);
  lose_all_results(cluster, 8, 20s / PretendTracer::leg_time);
  cluster.world.run_for(2s);
  cluster.nodes[cluster.view().coordinator].machine->kill();
  ASSERT_TRUE(cluster.await(1, JobState::done, 100s));
  for (const Cluster::Node& node : cluster.nodes) {
    if (node.machine->running() == nullptr) continue;
    std::set<std::uint32_t> begun;
    for (const ledger::TraceOrder& order : node.tracer->orders) EXPECT_TRUE(begun.insert(order.shard).second);
  }
}

TEST(Repair, AHomeWhoseDiskHangsIsPassedOver) {
  Cluster cluster(4);
  lose_all_results(cluster, 8, 2s / PretendTracer::leg_time);
  set_latency(cluster, 3, 1h);
  EXPECT_TRUE(cluster.await(1, JobState::done, 40s));
}

TEST(Repair, DisksThatStallInTurnDoNotKeepItAtItsStart) {
  Cluster cluster(3);
  lose_all_results(cluster, 6, 80s / PretendTracer::leg_time);
  ASSERT_TRUE(cluster.await(1, JobState::repairing, 20s));
  for (std::size_t turn = 0; turn < 30 && cluster.status(1).state != JobState::done; ++turn) {
    set_latency(cluster, turn % 3, 24s);  // for the calls of the next 10 s
    cluster.world.run_for(10s);
    set_latency(cluster, turn % 3, 1ms);
    cluster.world.run_for(10s);
  }
  EXPECT_EQ(cluster.status(1).state, JobState::done);
}

TEST(Repair, AHomeWhoseDiskHangsLateIsPassedOverToo) {
  Cluster cluster(4);
  lose_all_results(cluster, 8, 60s / PretendTracer::leg_time);
  cluster.world.run_for(40s);
  set_latency(cluster, 3, 1h);
  EXPECT_TRUE(cluster.await(1, JobState::done, 150s));
}

TEST(Repair, ANodeThatKeepsDyingAsItChecksItsDiskHoldsNoneUp) {
  Cluster cluster(4);
  finish(cluster, 1);
  cluster.world.run_for(20s);
  const NodeId restless = (cluster.view().coordinator + 1) % 4;
  cluster.nodes[restless].machine->kill();
  for (int restart = 0; restart < 30; ++restart) {
    cluster.start(restless);
    set_latency(cluster, restless, 2s);
    if (restart == 3) {
      for (NodeId node = 0; node < 4; ++node)
        if (node != restless) remove_files(cluster.nodes[node], ".chunks");
    }
    cluster.world.run_for(4s);
    cluster.nodes[restless].machine->kill();
  }
  EXPECT_GE(cluster.least_copies(1, shards, legs), 2);
}

TEST(Repair, NorDoesItStayTheCoordinator) {
  Cluster cluster(4);
  finish(cluster, 1);
  cluster.world.run_for(20s);
  const NodeId restless = cluster.view().coordinator;
  for (int restart = 0; restart < 10; ++restart) {
    cluster.nodes[restless].machine->kill();
    cluster.start(restless);
    cluster.world.run_until([&] { return cluster.nodes[restless].store->disk().has_value(); }, 1s);
    set_latency(cluster, restless, 1h);
    cluster.world.run_for(4s);
  }
  EXPECT_NE(cluster.nodes[(restless + 1) % 4].tracer->view->coordinator, restless);
}

TEST(Repair, ACoordinatorThatKeepsDyingAsItChecksItsDiskHoldsNoneUp) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Cluster cluster(4, seed);
    finish(cluster, 1);
    cluster.world.run_for(20s);
    const std::string address = cluster.view().members[cluster.view().coordinator].address;
    const std::size_t restless = std::stoul(address.substr(address.find(':') + 1)) - 1;
    for (int restart = 0; restart < 30; ++restart) {
      cluster.nodes[restless].machine->kill();
      if (restart == 0) {
        for (Cluster::Node& node : cluster.nodes) remove_files(node, ".chunks");
      }
      cluster.start(restless);
      set_latency(cluster, restless, 10s);
      cluster.world.run_for(4s);
    }
    cluster.nodes[restless].machine->kill();
    EXPECT_GE(cluster.least_copies(1, shards, legs), 2) << seed;
  }
}

// The simulated network stops the test at a frame that a real one would refuse.
TEST(History, NoNumberOfJobsNorLengthOfTextsKeepsAClusterFromStarting) {
  constexpr JobId jobs = 2500;
  Cluster cluster(3);
  cluster.submit(1, 1, 1000);
  cluster.nodes[0].tracer->trouble = Error{Error::Kind::failure, std::string(20 * MiB, 'x')};
  ASSERT_TRUE(cluster.await(1, JobState::failed, 10s));
  EXPECT_LE(cluster.status(1).reason.size(), reason_bytes_max);
  cut_power(cluster);

  Backup backup = cluster.world.registry.backup();
  JobRecord record = stored::decode<JobRecord>(backup.entries.at(keys::record(1)).value).value();
  const Bytes definition = backup.entries.at(keys::definition(1, 0)).value;
  for (JobId id = 2; id <= jobs; ++id) {
    record.status.id = record.place = id;
    record.status.printed.assign(9 * KiB, 'p');
    record.status.reason.assign(id < 30 ? 900 * KiB : 7 * KiB, 'r');
    backup.entries[keys::record(id)] = {keys::record(id), stored::encode(record), 1};
    backup.entries[keys::definition(id, 0)] = {keys::definition(id, 0), definition, 1};
  }
  cluster.world.registry.go_back_to(backup);
  start_the_stopped(cluster);
  finish(cluster, jobs + 1);
  cluster.world.run_for(4s);
  for (NodeId node = 0; node < 3; ++node) {
    std::set<JobId> listed;
    for (std::optional<JobId> from = 0; from;) {
      const auto page = std::get<ClusterStatus>(cluster.ask(node, ask::Cluster{*from}).value().answer);
      for (const JobStatus& job : page.jobs) listed.insert(job.id);
      from = page.more_from;
    }
    EXPECT_EQ(listed.size(), jobs + 1);
  }
}

}  // namespace
}  // namespace tidewright::control
