#include <fmt/format.h>

#include "base/stored.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control {
namespace {

TEST(VanishedFiles, HoldUpADrainWhileTheirJobLacksChunks) {
  Cluster cluster(3);
  cluster.submit(1, 6, 100);
  cluster.world.run_for(3s);
  cluster.ask(ask::Cancel{1});
  cluster.world.run_for(5s);
  for (Cluster::Node& node : cluster.nodes) {
    sim::Drive::Files files = node.machine->drive.files();
    std::erase_if(files, [](const auto& file) { return file.first.ends_with(".chunks"); });
    node.machine->drive.replace_with(files);
  }
  const std::vector leaving{cluster.view().members[cluster.other(0)].address};
  const auto hindrance = [&] {
    cluster.world.run_for(20s);
    return std::get<Departure>(cluster.ask(ask::Drained{leaving})).hindrance;
  };
  cluster.ask(ask::SetService{leaving, membership::Service::draining});
  EXPECT_NE(hindrance().find("cannot read some files"), std::string::npos);
  cluster.ask(ask::Delete{1});
  EXPECT_EQ(hindrance(), "");
}

TEST(VanishedFiles, OfADoneJobHoldUpADrainAfterARestartUntilTheyAreBack) {
  Cluster cluster(3);
  cluster.submit(1, 6, 4);
  cluster.world.run_for(20s);
  ASSERT_EQ(cluster.status(1).state, JobState::done);
  std::vector<sim::Drive::Files> before;
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    cluster.nodes[node].machine->kill();
    sim::Drive::Files files = before.emplace_back(cluster.nodes[node].machine->drive.files());
    std::erase_if(files, [](const auto& file) { return file.first.ends_with(".chunks"); });
    cluster.nodes[node].machine->drive.replace_with(files);
  }
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    cluster.start(node);
    cluster.nodes[node].tracer->skew = 1;  // so it cannot be traced again
  }
  cluster.world.run_for(20s);
  const std::vector leaving{cluster.view().members[cluster.other(0)].address};
  const auto hindrance = [&] {
    cluster.world.run_for(120s);
    return std::get<Departure>(cluster.ask(ask::Drained{leaving})).hindrance;
  };
  cluster.ask(ask::SetService{leaving, membership::Service::draining});
  EXPECT_NE(hindrance().find("lacks chunks"), std::string::npos);
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    sim::Drive::Files files = cluster.nodes[node].machine->drive.files();
    files.merge(before[node]);
    cluster.nodes[node].machine->drive.replace_with(files);
  }
  EXPECT_EQ(hindrance(), "");
  EXPECT_EQ(cluster.status(1).state, JobState::done);
}

using namespace losses;

std::string drain(Cluster& cluster, std::size_t node) {
  const std::vector leaving{cluster.nodes[node].machine->address};
  cluster.ask(ask::SetService{leaving, membership::Service::draining});
  cluster.world.run_for(20s);
  return std::get<Departure>(cluster.ask(ask::Drained{leaving})).hindrance;
}

// The harm is done while the nodes are stopped, and then undone.
void expect_drain_to_wait(Cluster& cluster, std::string_view words,
                          const std::function<void(sim::Drive::Files&)>& harm) {
  cut_power(cluster);
  std::vector<sim::Drive::Files> before;
  for (const Cluster::Node& node : cluster.nodes) {
    sim::Drive::Files files = before.emplace_back(node.machine->drive.files());
    harm(files);
    node.machine->drive.replace_with(files);
  }
  for (int starts = 0; starts < 2; ++starts) {
    cut_power(cluster);
    start_the_stopped(cluster);
    cluster.world.run_for(20s);
  }
  const std::string hindrance = drain(cluster, 1);
  EXPECT_NE(hindrance.find(words), std::string::npos) << hindrance;
  cut_power(cluster);
  for (std::size_t node = 0; node < before.size(); ++node)
    cluster.nodes[node].machine->drive.replace_with(before[node]);
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  EXPECT_EQ(drain(cluster, 1), "");
}

auto without(std::string_view suffix) {
  return [suffix](sim::Drive::Files& files) {
    std::erase_if(files, [&](const auto& file) { return file.first.ends_with(suffix); });
  };
}

void cancel_a_job(Cluster& cluster) {
  cluster.submit(1, 6, 100);
  cluster.world.run_for(3s);
  cluster.ask(ask::Cancel{1});
  cluster.world.run_for(6s);
}

TEST(VanishedFiles, OfACancelledJobAreMissedThoughTheyWentWhileTheNodeWasStopped) {
  Cluster cluster(3);
  cancel_a_job(cluster);
  expect_drain_to_wait(cluster, "lacks chunks", without(".chunks"));
}

TEST(VanishedFiles, AndSoAreTheirEnds) {
  Cluster cluster(3);
  cancel_a_job(cluster);
  expect_drain_to_wait(cluster, "lacks chunks", [](sim::Drive::Files& files) {
    for (auto& [name, file] : files)
      if (name.ends_with(".chunks")) file.bytes.resize(file.synced_bytes = file.bytes.size() / 2);
  });
}

TEST(VanishedFiles, AndSoIsAWholeFolder) {
  Cluster cluster(3);
  cancel_a_job(cluster);
  expect_drain_to_wait(cluster, "had another data folder", without(""));
}

TEST(VanishedFiles, AndSoAreSeeds) {
  Cluster cluster(3);
  job::Job job = Cluster::make_job(1, legs);
  job.seeding.listed = true;
  cluster.ask(ask::UploadSeeds{1, 0, job::pack_seeds(std::vector<job::Seed>(4))});
  cluster.ask(ask::Submit{1, job});
  cluster.world.run_for(10s);
  expect_drain_to_wait(cluster, "lacks seeds", without(".seeds"));
}

TEST(VanishedFiles, OfADoneJobHoldUpADrainThoughTheNodeRunsOnAnOldCopyOfItsFolder) {
  Cluster cluster(3);
  cluster.world.run_for(10s);
  std::vector<sim::Drive::Files> old;
  for (const Cluster::Node& node : cluster.nodes) old.push_back(node.machine->drive.files());
  finish(cluster, 1);
  cut_power(cluster);
  for (std::size_t node = 0; node < old.size(); ++node) {
    cluster.nodes[node].machine->drive.replace_with(old[node]);
    cluster.start(node);
    cluster.nodes[node].tracer->skew = 1;
  }
  cluster.world.run_for(2min);
  EXPECT_NE(drain(cluster, 1).find("lacks chunks"), std::string::npos);
}

TEST(VanishedFiles, HoldUpTheDrainOfANodeThatWasForgottenAndIsBackWithoutItsMount) {
  for (const bool is_done : {false, true}) {
    Cluster cluster(3);
    if (is_done)
      finish(cluster, 1);
    else
      cancel_a_job(cluster);
    const std::size_t node = cluster.other(0);
    cluster.nodes[node].machine->kill();
    cluster.nodes[node].machine->drive.replace_with({});
    for (Cluster::Node& each : cluster.nodes) {
      if (each.machine->running() != nullptr) each.tracer->skew = 1;  // so it cannot be traced again
      remove_files(each, ".chunks");
    }
    cluster.world.run_for(10s);
    const ask::SetService forget{{cluster.nodes[node].machine->address}, membership::Service::forgotten};
    ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(forget)));
    cluster.world.run_for(2s);
    cluster.start(node);
    cluster.nodes[node].tracer->skew = 1;
    cluster.world.run_for(2min);
    EXPECT_NE(drain(cluster, node).find("lacks chunks"), std::string::npos);
  }
}

TEST(VanishedFiles, OfACancelledJobHoldUpADrainThoughTheyLeftNoSign) {
  for (const bool loses_registry : {false, true}) {
    Cluster cluster(3);
    cluster.world.run_for(10s);
    const Backup empty = cluster.world.registry.backup();
    std::vector<sim::Drive::Files> old;
    for (const Cluster::Node& node : cluster.nodes) old.push_back(node.machine->drive.files());
    cancel_a_job(cluster);
    cut_power(cluster);
    if (loses_registry) cluster.world.registry.go_back_to(empty);
    for (std::size_t node = 0; node < old.size(); ++node) {
      for (const auto& [name, file] : cluster.nodes[node].machine->drive.files())
        if (name.ends_with(".job")) old[node][name] = file;
      cluster.nodes[node].machine->drive.replace_with(old[node]);
    }
    start_the_stopped(cluster);
    cluster.world.run_for(20s);
    EXPECT_NE(drain(cluster, 1).find("lacks chunks"), std::string::npos);
  }
}

TEST(VanishedFiles, OfAJobThatCannotBeRestoredHoldUpADrain) {
  Cluster cluster(3);
  const Backup empty = cluster.world.registry.backup();
  finish(cluster, 1);
  cluster.world.run_for(20s);
  cluster.add_node();  // it notes the job's end, without its definition
  cluster.world.run_for(20s);
  cut_power(cluster);
  cluster.world.registry.go_back_to(empty);
  for (std::size_t node = 0; node < 3; ++node) remove_files(cluster.nodes[node], "");
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  forget_lost_disks(cluster);
  EXPECT_NE(drain(cluster, 1).find("etcd has lost a job"), std::string::npos);
  cluster.ask(ask::Delete{1});
  EXPECT_EQ(drain(cluster, 1), "");
}

TEST(VanishedFiles, OfAnOlderVersionsPausedJobAreMissed) {
  Cluster cluster(3);
  cluster.submit(1, 6, 100);
  cluster.world.run_for(3s);
  cut_power(cluster);
  Backup backup = cluster.world.registry.backup();
  Bytes& value = backup.entries.at(keys::record(1)).value;
  JobRecord record = stored::decode<JobRecord>(value).value();
  record.outline.engine = "0.11.0";
  value = stored::encode(record);
  cluster.world.registry.go_back_to(backup);
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  ASSERT_EQ(cluster.status(1).state, JobState::paused);
  EXPECT_EQ(cluster.status(1).shortage, Shortage());
  cut_power(cluster);
  for (Cluster::Node& node : cluster.nodes) remove_files(node, ".chunks");
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  EXPECT_GT(cluster.status(1).shortage.value().missing, 0U);
  cluster.ask(ask::Cancel{1});
  cut_power(cluster);
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  EXPECT_NE(drain(cluster, 1).find("lacks chunks"), std::string::npos);
}

TEST(VanishedFiles, ThatReadAsDamagedHoldUpTheirNodesDrain) {
  Cluster cluster(3);
  cancel_a_job(cluster);
  for (Cluster::Node& node : cluster.nodes) {
    sim::Drive::Files files = node.machine->drive.files();
    for (auto& [name, file] : files)
      if (name.ends_with(".chunks")) file.bytes.assign(file.bytes.size() + 1, std::byte{0x55});
    node.machine->drive.replace_with(files);
  }
  cluster.world.run_for(2min);
  EXPECT_NE(drain(cluster, 1).find("cannot read some files"), std::string::npos);
}

// Returns the files of both holders of a running job, which have been stopped.
std::map<std::size_t, sim::Drive::Files> stop_the_holders(Cluster& cluster) {
  cluster.submit(1, 1, 1000);
  cluster.world.run_for(60s);
  std::map<std::size_t, sim::Drive::Files> holders;
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    if (cluster.nodes[node].store->holdings().empty()) continue;
    cluster.nodes[node].machine->kill();
    holders[node] = cluster.nodes[node].machine->drive.files();
  }
  EXPECT_EQ(holders.size(), 2U);
  cluster.world.run_for(10s);
  return holders;
}

void restart_on(Cluster& cluster, std::size_t node, const sim::Drive::Files& files) {
  if (cluster.nodes[node].machine->running() != nullptr) cluster.nodes[node].machine->kill();
  cluster.nodes[node].machine->drive.replace_with(files);
  cluster.start(node);
  cluster.world.run_for(5s);
}

void stop_the_job(Cluster& cluster, JobState how) {
  if (how == JobState::cancelled) cluster.ask(ask::Cancel{1});
  for (const Cluster::Node& node : cluster.nodes)
    if (how == JobState::failed && node.machine->running() != nullptr)
      node.tracer->trouble = Error{Error::Kind::failure, "it failed"};
  EXPECT_TRUE(cluster.await(1, how, 10s));
}

void restart_the_coordinator(Cluster& cluster) {
  const NodeId node = cluster.view().coordinator;
  cluster.nodes[node].machine->kill();
  cluster.start(node);
  cluster.world.run_for(20s);
}

TEST(VanishedFiles, ThatWereOutOfSightWhenTheirJobStoppedHoldUpADrainUntilTheyAreCopied) {
  for (const JobState how : {JobState::cancelled, JobState::failed}) {
    for (const std::string hidden : {"", ".chunks"}) {
      for (const bool is_back_before : {false, true}) {
        SCOPED_TRACE(fmt::format("{} '{}' {}", name_of(how), hidden, is_back_before));
        Cluster cluster(5);
        const auto [node, files] = *stop_the_holders(cluster).begin();
        sim::Drive::Files in_sight = files;
        without(hidden)(in_sight);
        if (is_back_before) restart_on(cluster, node, in_sight);
        stop_the_job(cluster, how);
        if (!is_back_before) restart_on(cluster, node, in_sight);
        restart_the_coordinator(cluster);
        EXPECT_NE(drain(cluster, node).find("lack"), std::string::npos);
        in_sight = cluster.nodes[node].machine->drive.files();
        sim::Drive::Files whole = files;
        if (!hidden.empty()) whole.merge(in_sight);
        restart_on(cluster, node, whole);
        drain(cluster, node);
        EXPECT_EQ(drain(cluster, node), "");
        const auto has_the_prefix = [](const Cluster::Node& each) {
          return each.machine->running() != nullptr &&
                 std::ranges::any_of(each.store->holdings(), [](auto& held) { return held.end_leg > 150; });
        };
        EXPECT_EQ(std::ranges::count_if(cluster.nodes, has_the_prefix), 3);
      }
    }
  }
}

TEST(VanishedFiles, ThatWereOutOfSightWhenTheirJobStoppedHoldUpTheDrainOfAnOldCopyOfTheirFolder) {
  for (const JobState how : {JobState::cancelled, JobState::failed}) {
    for (const auto copied_after : {0s, 20s}) {
      for (const std::string order : {"back first", "stopped first", "new coordinator"}) {
        SCOPED_TRACE(fmt::format("{}, {} s, {}", name_of(how), copied_after.count(), order));
        Cluster cluster(5);
        cluster.world.run_for(10s);
        if (copied_after > 0s) cluster.submit(1, 1, 1000);
        cluster.world.run_for(copied_after);
        std::vector<sim::Drive::Files> old;
        for (const Cluster::Node& node : cluster.nodes) old.push_back(node.machine->drive.files());
        const auto holders = stop_the_holders(cluster);
        if (order == "new coordinator") restart_the_coordinator(cluster);
        if (order != "back first") stop_the_job(cluster, how);
        for (const auto& [node, files] : holders) restart_on(cluster, node, old[node]);
        if (order == "back first") stop_the_job(cluster, how);
        restart_the_coordinator(cluster);
        cluster.world.run_for(1min);
        for (const auto& [node, files] : holders)
          EXPECT_NE(drain(cluster, node).find("lack"), std::string::npos);
        cluster.ask(ask::Delete{1});
        EXPECT_EQ(drain(cluster, holders.begin()->first), "");
      }
    }
  }
}

TEST(VanishedFiles, ThatCameBackAfterTheirJobStoppedHoldUpADrainIfTheyGoAgain) {
  Cluster cluster(5);
  const auto [node, files] = *stop_the_holders(cluster).begin();
  stop_the_job(cluster, JobState::cancelled);
  restart_on(cluster, node, files);
  cut_power(cluster);
  for (Cluster::Node& each : cluster.nodes) remove_files(each, ".chunks");
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  EXPECT_NE(drain(cluster, node).find("cannot read some files"), std::string::npos);
}

// Without its mark the job is not known to lack anything, so only the disks that were away hold up a drain.
TEST(VanishedFiles, OfANodeThatWasForgottenHoldUpNoDrainOfItsAddress) {
  Cluster cluster(5);
  const auto holders = stop_the_holders(cluster);
  const std::size_t node = holders.begin()->first, other = holders.rbegin()->first;
  for (Cluster::Node& each : cluster.nodes)
    if (each.machine->running() != nullptr) remove_files(each, ".chunks");
  cut_power(cluster);
  damage(cluster, keys::marks);
  for (Cluster::Node& each : cluster.nodes) remove_files(each, ".job");  // deeds have the mark too
  for (std::size_t each = 0; each < cluster.nodes.size(); ++each)
    if (!holders.contains(each)) cluster.start(each);
  cluster.world.run_for(10s);
  stop_the_job(cluster, JobState::cancelled);
  cluster.ask(ask::SetService{{cluster.nodes[node].machine->address}, membership::Service::forgotten});
  cluster.world.run_for(2s);
  restart_on(cluster, node, {});
  EXPECT_EQ(drain(cluster, node), "");
  restart_on(cluster, other, {});
  EXPECT_NE(drain(cluster, other).find("may lack chunks"), std::string::npos);
}

TEST(VanishedFiles, OfANodeThatWasForgottenHoldUpADrainWhileTheirJobIsShortOfItsMark) {
  Cluster cluster(5);
  const std::size_t node = stop_the_holders(cluster).begin()->first;
  stop_the_job(cluster, JobState::cancelled);
  cluster.ask(ask::SetService{{cluster.nodes[node].machine->address}, membership::Service::forgotten});
  cluster.world.run_for(2s);
  restart_on(cluster, node, {});
  const std::string hindrance = drain(cluster, node);
  EXPECT_NE(hindrance.find("lacks chunks"), std::string::npos) << hindrance;
  cluster.ask(ask::Delete{1});
  EXPECT_EQ(drain(cluster, node), "");
}

TEST(VanishedFiles, OfOneReplacedDiskHoldUpNoDrain) {
  Cluster cluster(3);
  cluster.submit(1, 6, 100);
  cluster.world.run_for(3s);
  const NodeId node = cluster.other(0);
  restart_on(cluster, node, {});
  stop_the_job(cluster, JobState::cancelled);
  EXPECT_EQ(drain(cluster, node), "");
}

void expect_bystander_to_be_safe(bool restarts_itself) {
  Cluster cluster(6);
  cluster.submit(1, 1, legs);
  cluster.world.run_for(20s);
  std::size_t bystander = 0;
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node) {
    cluster.nodes[node].tracer->skew = 1;
    if (cluster.nodes[node].store->holdings().empty() && node != cluster.view().coordinator) bystander = node;
    remove_files(cluster.nodes[node], ".chunks");
  }
  cluster.world.run_for(2min);
  ASSERT_TRUE(cluster.status(1).shortage.value().is_beyond_repair);
  EXPECT_EQ(drain(cluster, bystander), "");
  const std::size_t restarted = restarts_itself ? bystander : cluster.view().coordinator;
  cluster.nodes[restarted].machine->kill();
  cluster.start(restarted);
  cluster.nodes[restarted].tracer->skew = 1;
  cluster.world.run_for(1min);
  EXPECT_EQ(drain(cluster, bystander), "");
}

TEST(VanishedFiles, OfOtherNodesHoldUpNoDrain) { expect_bystander_to_be_safe(false); }

// What is left of custody-03. test_storage.py expects it to fail.
TEST(VanishedFiles, DISABLED_NorThatOfABystanderThatHasRestarted) { expect_bystander_to_be_safe(true); }

}  // namespace
}  // namespace tidewright::control
