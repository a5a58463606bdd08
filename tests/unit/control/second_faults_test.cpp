// The registry is lost or goes back, and something else fails with it.
#include "base/wire.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control {
namespace {

using namespace losses;

TEST(Deeds, ABadSectorCostsOnlyWhatLiesInIt) {
  Cluster cluster(2);
  const job::Digest digest = finish(cluster, 1);
  cluster.nodes[0].machine->drive.bad_sectors["0000000000000001.job"] = 0;
  cluster.world.run_for(5min);
  const auto size = [&] {
    return cluster.nodes[0].machine->drive.files().at("0000000000000001.job").bytes.size();
  };
  const std::size_t mended = size();
  cluster.world.run_for(5min);
  EXPECT_EQ(size(), mended);
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  remove_files(cluster.nodes[1], ".job");
  start_the_stopped(cluster);
  cluster.world.run_for(1s);
  expect_done(cluster, 1, digest);
}

TEST(Deeds, ABadSectorAmongTheDeletionsBringsNoJobBack) {
  Cluster cluster(2);
  finish(cluster, 1);
  cluster.world.run_for(1s);
  const sim::Drive::Files old = cluster.nodes[0].machine->drive.files();
  for (JobId id = 200; id > 0; --id) cluster.nodes[1].store->bury(id + 1);
  cluster.world.run_for(1s);
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Delete{1})));
  cut_power(cluster);
  cluster.world.registry.go_back_to({});
  cluster.nodes[0].machine->drive.replace_with(old);
  cluster.nodes[1].machine->drive.bad_sectors["deleted.jobs"] = 0;
  start_the_stopped(cluster);
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
}

TEST(Deeds, ACoordinatorThatCannotReachANewRegistryDoesNotHoldUpTheOthers) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(4, seed);
    const job::Digest digest = finish(cluster, 1);
    for (int change = 0; change < 2; ++change) {  // so that its epoch is high
      cluster.world.run_for(2min);
      const NodeId coordinator = cluster.view().coordinator;
      cluster.nodes[coordinator].machine->kill();
      cluster.world.run_for(5s);
      cluster.start(coordinator);
    }
    cluster.world.run_for(5s);
    cluster.world.registry.cut_off.insert(cluster.nodes[cluster.view().coordinator].machine->number);
    cluster.world.registry.go_back_to({});
    cluster.world.run_for(30s);
    forget_lost_disks(cluster, 1);
    expect_done(cluster, 1, digest);
    ASSERT_TRUE(
        std::holds_alternative<Accepted>(ask_all(cluster, ask::Submit{2, Cluster::make_job(shards, legs)})));
    cluster.world.run_for(10s);
    expect_done(cluster, 2, digest);
  }
}

// A node founds a new registry, and the old coordinator calls it before it has noticed.
TEST(Deeds, ANewCoordinatorIsNotLedAstrayByTheOldOne) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(3, seed);
    const job::Digest digest = finish(cluster, 1);
    cluster.world.run_for(5min);
    const NodeId coordinator = cluster.view().coordinator, founder = cluster.other(seed % 2);
    cluster.world.registry.cut_off.insert(cluster.nodes[coordinator].machine->number);
    cluster.world.registry.go_back_to({});
    cluster.nodes[founder].machine->kill();
    cluster.start(founder);
    cluster.world.run_for(100ms * static_cast<int>(seed));
    cluster.world.registry.cut_off.clear();
    cluster.world.run_for(20s);
    ASSERT_TRUE(
        std::holds_alternative<Accepted>(ask_all(cluster, ask::Submit{2, Cluster::make_job(shards, legs)})));
    cluster.world.run_for(10s);
    for (const JobId id : {1, 2}) expect_done(cluster, id, digest);
  }
}

TEST(Deeds, ACoordinatorNoticesThatAnotherRegistryHasGivenItsEpochToAnother) {
  Cluster cluster(2);
  cluster.world.run_for(10s);
  Backup other = cluster.world.registry.backup();
  const Bytes stranger = other.entries.at(keys::lead).value = wire::encode(Lead{"elsewhere:1", 1});
  cluster.world.registry.go_back_to(other);
  cluster.world.run_for(15s);
  EXPECT_NE(cluster.world.registry.peek(keys::lead).at(0).value, stranger);
  finish(cluster, 1);
}

TEST(Deeds, OneThatIsMadeAgainHasTheOutcomesThatAnotherHad) {
  Cluster cluster(2);
  const job::Digest digest = finish(cluster, 1);
  cluster.world.run_for(1s);
  for (const NodeId lost : {0, 1}) {
    cut_power(cluster);
    damage(cluster, keys::outcomes(1));
    remove_files(cluster.nodes[lost], ".job");
    for (Cluster::Node& node : cluster.nodes) remove_files(node, ".chunks");
    start_the_stopped(cluster);
    cluster.world.run_for(1s);
    expect_done(cluster, 1, digest);
  }
}

TEST(Deeds, JobsKeepTheirEndsThroughRandomFaultsThatOverlap) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Cluster cluster(2 + random() % 6, seed, 1 + random() % 8);
    const std::size_t size = cluster.nodes.size();
    std::map<JobId, job::Digest> done;
    std::set<JobId> deleted, cancelled;
    std::vector<Backup> backups(1);
    std::vector<std::vector<sim::Drive::Files>> disks(size, {{}});
    for (JobId id = 1; id <= 6; ++id) {
      SCOPED_TRACE(id);
      const bool cancel = random() % 5 == 0;
      ASSERT_TRUE(std::holds_alternative<Accepted>(
          ask_all(cluster, ask::Submit{id, Cluster::make_job(shards, cancel ? 1000 : legs)})));
      cluster.world.run_for(1ms * (random() % 1000));
      backups.push_back(cluster.world.registry.backup());
      for (std::size_t node = 0; node < size; ++node)
        disks[node].push_back(cluster.nodes[node].machine->drive.files());
      const auto status = [&] { return std::get<JobStatus>(ask_all(cluster, ask::Status{id})); };
      if (cancel) {
        ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Cancel{id})));
        cancelled.insert(id);
      } else {
        ASSERT_TRUE(cluster.await([&] { return status().state == JobState::done; }, 60s));
        done[id] = status().digest.value();
      }
      if (const JobId victim = 1 + random() % 8; done.erase(victim) + cancelled.erase(victim) > 0) {
        ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{victim, true})));
        deleted.insert(victim);
      }
      const std::size_t harmed = random() % size;
      for (int step = 0; step < 8; ++step) {
        const std::size_t node = random() % size;
        sim::Machine& machine = *cluster.nodes[node].machine;
        switch (random() % 11) {
          case 0: cut_power(cluster); break;
          case 1:
            if (machine.running()) machine.lose_power();
            break;
          case 2:
          case 3:
            if (!machine.running()) cluster.start(node);
            break;
          case 4: cluster.world.registry.go_back_to(backups[random() % backups.size()]); break;
          case 5:
            damage(cluster, random() % 2 ? keys::record(1 + random() % id) : keys::data(1 + random() % id));
            break;
          case 6:
            if (cluster.nodes[harmed].machine->running()) cluster.nodes[harmed].machine->lose_power();
            cluster.nodes[harmed].machine->drive.replace_with(disks[harmed][random() % disks[harmed].size()]);
            break;
          case 7: cluster.world.registry.cut_off.insert(machine.number); break;
          case 8: machine.drive.unreadable = true; break;
          case 9: remove_files(cluster.nodes[node], ".chunks"); break;
          case 10: cluster.world.registry.go_back_to({}); break;
        }
        cluster.world.run_for(random() % 2 ? 1ms * (random() % 100) : 1ms * (random() % 6000));
      }
      cluster.world.registry.cut_off.clear();
      for (auto& node : cluster.nodes) node.machine->drive.unreadable = false;
      start_the_stopped(cluster);
      cluster.world.run_for(40s);
      forget_lost_disks(cluster);
      for (const auto& [each, digest] : done) expect_done(cluster, each, digest);
      for (const JobId each : cancelled) {
        const Answer answer = ask_all(cluster, ask::Status{each});
        ASSERT_TRUE(std::holds_alternative<JobStatus>(answer));
        EXPECT_EQ(std::get<JobStatus>(answer).state, JobState::cancelled);
      }
      for (const JobId each : deleted) {
        EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{each})));
        for (auto& node : cluster.nodes)
          for (auto& [name, file] : node.machine->drive.files())
            EXPECT_FALSE(name.starts_with(job_id_text(each))) << name;
      }
      if (HasFailure()) return;
    }
  }
}

}  // namespace
}  // namespace tidewright::control
