// Ids, node numbers, disk lists and notes keep their meaning through restores, damage and lost registries.
#include "base/stored.hpp"
#include "store/paper_files.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control::losses {
namespace {

JobId restore(Cluster& cluster, JobId drawn, const JobStatus& done) {
  const ask::Submit submission{
      .job = drawn, .definition = Cluster::make_job(shards, legs), .backed_up = done};
  return std::get<JobStatus>(ask_all(cluster, submission)).id;
}

JobId id_behind(Cluster& cluster, JobId id) {
  const Answer answer = ask_all(cluster, ask::Status{id});
  return std::holds_alternative<JobStatus>(answer) ? std::get<JobStatus>(answer).id : 0;
}

void start_with_registry(Cluster& cluster, const Backup& registry, std::initializer_list<std::size_t> nodes) {
  cut_power(cluster);
  cluster.world.registry.go_back_to(registry);
  for (const std::size_t node : nodes) cluster.start(node);
}

void spoil(Cluster::Node& node, std::string_view suffix) {
  sim::Drive::Files files = node.machine->drive.files();
  for (auto& [name, file] : files)
    if (name.ends_with(suffix)) std::ranges::fill(file.bytes, std::byte{'x'});
  node.machine->drive.replace_with(files);
}

// Nodes 0 to 2 miss the deletion of job 1, and are all that is left for a new registry.
JobStatus revive_by_forgetting(Cluster& cluster) {
  finish(cluster, 1);
  cluster.world.run_for(10s);
  const JobStatus done = cluster.status(1);
  for (const std::size_t node : {0, 1, 2}) cluster.nodes[node].machine->kill();
  cluster.world.run_for(5s);
  EXPECT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
  start_with_registry(cluster, {}, {0, 1, 2});
  forget_lost_disks(cluster);
  return done;
}

TEST(Histories, EveryIdOfABackUpLeadsToTheJobWhateverBecomesOfEtcd) {
  Cluster cluster(3);
  const job::Digest digest = finish(cluster, 1);
  cluster.world.run_for(2s);
  const Backup before = cluster.world.registry.backup();
  JobStatus later = cluster.status(1);
  later.former_ids = {1, 20};
  later.id = 30;
  ASSERT_EQ(restore(cluster, 2, later), 1U);
  for (const Backup& registry : {cluster.world.registry.backup(), before, Backup()}) {
    start_with_registry(cluster, registry, {0, 1, 2});
    expect_done(cluster, 1, digest);
    for (const JobId id : {20, 30}) EXPECT_EQ(id_behind(cluster, id), 1U);
  }
  EXPECT_EQ(restore(cluster, 3, later), 1U);
}

TEST(Histories, AForgottenDisksNoteSparesAJobThatARestoreHasFound) {
  for (const bool loses_registry_first : {false, true}) {
    Cluster cluster(5);
    const JobStatus done = revive_by_forgetting(cluster);
    ASSERT_EQ(restore(cluster, 2, done), 1U);
    loses_registry_first ? start_with_registry(cluster, {}, {0, 1, 2, 3, 4}) : start_the_stopped(cluster);
    cluster.world.run_for(20s);
    expect_done(cluster, 1, *done.digest);
    for (const Cluster::Node& node : cluster.nodes) {
      EXPECT_TRUE(node.store->buried().empty());
      EXPECT_EQ(node.store->list().disks.size(), 5U);
    }
    start_with_registry(cluster, {}, {0, 1, 2, 3, 4});
    expect_done(cluster, 1, *done.digest);

    // A later deletion holds, though some disks miss it.
    for (const std::size_t node : {0, 1, 2}) cluster.nodes[node].machine->kill();
    ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
    start_with_registry(cluster, {}, {0, 1, 2, 3, 4});
    EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  }
}

TEST(Histories, ANoteThatIsReadLateSparesAJobThatARestoreHasFound) {
  Cluster cluster(5);
  const JobStatus done = revive_by_forgetting(cluster);
  ASSERT_EQ(restore(cluster, 2, done), 1U);
  cluster.nodes[3].machine->drive.bad_sectors[store::burials_name] = 0;
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  cluster.nodes[3].machine->drive.bad_sectors.clear();
  cluster.world.run_for(20s);
  expect_done(cluster, 1, *done.digest);
  EXPECT_TRUE(cluster.nodes[3].store->buried().empty());
}

TEST(Histories, ANoteThatDamageBringsBackSparesAJobThatARestoreHasFound) {
  Cluster cluster(5);
  const JobStatus done = revive_by_forgetting(cluster);
  ASSERT_EQ(restore(cluster, 2, done), 1U);
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  sim::Drive::Files files = cluster.nodes[3].machine->drive.files();
  Bytes& notes = files.at(store::burials_name).bytes;
  ASSERT_EQ(notes.size(), 2 * store::burial_bytes);
  std::fill(notes.end() - 10, notes.end(), std::byte{'?'});
  cluster.nodes[3].machine->drive.replace_with(files);
  cluster.world.run_for(20s);
  expect_done(cluster, 1, *done.digest);
  EXPECT_TRUE(cluster.nodes[3].store->buried().empty());
}

TEST(Histories, NotesOfNodesThatWereOnlyAwaySpareAJobThatARestoreHasFound) {
  Cluster cluster(5);
  const job::Digest digest = finish(cluster, 1);
  cluster.world.run_for(10s);
  const JobStatus done = cluster.status(1);
  // In the second round, the deletion is of a job that a restore had confirmed.
  for (const JobId drawn : {2, 3}) {
    const Backup before = cluster.world.registry.backup();
    for (const std::size_t node : {0, 1, 2}) cluster.nodes[node].machine->kill();
    ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
    start_with_registry(cluster, before, {0, 1, 2});
    cluster.world.run_for(10s);
    ASSERT_EQ(restore(cluster, drawn, done), 1U);
    start_the_stopped(cluster);
    cluster.world.run_for(20s);
    expect_done(cluster, 1, digest);
  }
}

TEST(Histories, ADeletionAfterARestoreOutlastsAnEtcdThatGoesBack) {
  for (const bool is_from_before_restore : {false, true}) {
    Cluster cluster(5);
    finish(cluster, 1);
    cluster.world.run_for(10s);
    Backup before = cluster.world.registry.backup();
    ASSERT_EQ(restore(cluster, 2, cluster.status(1)), 1U);
    if (!is_from_before_restore) before = cluster.world.registry.backup();
    for (const std::size_t node : {0, 1, 2}) cluster.nodes[node].machine->kill();
    ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
    start_with_registry(cluster, before, {0, 1, 2, 3, 4});
    cluster.world.run_for(10s);
    EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  }
}

TEST(Histories, NodesThatMissedARestoreKeepTheDeletionThatFollowedIt) {
  Cluster cluster(5);
  finish(cluster, 1);
  cluster.world.run_for(10s);
  for (const std::size_t node : {3, 4}) cluster.nodes[node].machine->kill();
  cluster.world.run_for(5s);
  ASSERT_EQ(restore(cluster, 2, cluster.status(1)), 1U);
  cluster.world.run_for(5s);
  start_with_registry(cluster, cluster.world.registry.backup(), {3, 4});
  ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
  start_with_registry(cluster, {}, {0, 1, 2, 3, 4});
  cluster.world.run_for(10s);
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
}

// The client deletes the job while neither etcd nor any node present knows of the restore.
TEST(Histories, ADeletionLearnsOfTheRestoreThatItFollowed) {
  Cluster cluster(5);
  finish(cluster, 1);
  cluster.world.run_for(10s);
  const Backup before = cluster.world.registry.backup();
  for (const std::size_t node : {3, 4}) cluster.nodes[node].machine->kill();
  cluster.world.run_for(5s);
  ASSERT_EQ(restore(cluster, 2, cluster.status(1)), 1U);
  cluster.world.run_for(5s);
  start_with_registry(cluster, before, {3, 4});
  cluster.world.run_for(10s);
  ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
  cluster.start(0);
  cluster.world.run_for(10s);
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  start_with_registry(cluster, {}, {1, 2, 3, 4});
  forget_lost_disks(cluster);
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
}

TEST(Histories, OldNotesThatAreAloneWithAnOldEtcdEraseNoRestoredJob) {
  for (const bool changes_coordinator : {false, true}) {
    Cluster cluster(5);
    const job::Digest digest = finish(cluster, 1);
    cluster.world.run_for(10s);
    const JobStatus done = cluster.status(1);
    const Backup before = cluster.world.registry.backup();
    for (const std::size_t node : {0, 1, 2}) cluster.nodes[node].machine->kill();
    ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
    start_with_registry(cluster, before, {0, 1, 2});
    cluster.world.run_for(10s);
    ASSERT_EQ(restore(cluster, 2, done), 1U);
    start_with_registry(cluster, before, {3, 4});
    forget_lost_disks(cluster);
    cluster.world.run_for(20s);
    ASSERT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));

    if (changes_coordinator) cut_power(cluster);
    start_the_stopped(cluster);
    cluster.world.run_for(30s);
    expect_done(cluster, 1, digest);
    for (const Cluster::Node& node : cluster.nodes) EXPECT_TRUE(node.store->buried().empty());
    ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
    start_with_registry(cluster, {}, {0, 1, 2, 3, 4});
    EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  }
}

// Such a back-up's note has the bytes of one of this cluster's own.
TEST(Histories, ANoteOfABackUpThatAnOldVersionOpenedEndsNoJobButATrueOneDoes) {
  for (const bool is_true : {false, true}) {
    Cluster cluster(4);
    const job::Digest digest = finish(cluster, 1);
    cluster.world.run_for(10s);
    Backup old = cluster.world.registry.backup();
    JobRecord record = stored::decode<JobRecord>(old.entries.at(keys::record(1)).value).value();
    record.outline.engine = "0.13.0";
    old.entries.at(keys::record(1)).value = stored::encode(record);
    std::vector<sim::Drive::Files> files;
    for (const Cluster::Node& node : cluster.nodes) files.push_back(node.machine->drive.files());
    ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
    cluster.world.run_for(2s);
    const auto note = cluster.nodes[3].machine->drive.files().at(store::burials_name);
    cut_power(cluster);
    for (std::size_t node = 0; node < 4; ++node) cluster.nodes[node].machine->drive.replace_with(files[node]);

    start_with_registry(cluster, old, {0, 1, 2});
    if (!is_true) cluster.start(3);
    cluster.world.run_for(20s);
    cut_power(cluster);
    files[3] = cluster.nodes[3].machine->drive.files();
    files[3][store::burials_name] = note;
    cluster.nodes[3].machine->drive.replace_with(files[3]);
    start_the_stopped(cluster);
    cluster.world.run_for(20s);
    if (!is_true) {
      expect_done(cluster, 1, digest);
      ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
      start_with_registry(cluster, old, {0, 1, 2, 3});
      cluster.world.run_for(10s);
    }
    EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
  }
}

TEST(Histories, AForgottenDisksNoteStillEndsAJobThatNoRestoreHasFound) {
  Cluster cluster(5);
  revive_by_forgetting(cluster);
  start_the_stopped(cluster);
  cluster.world.run_for(20s);
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
}

TEST(Histories, ListsAndNotesThatRotUnderRunningNodesAreWrittenAgain) {
  Cluster cluster(3);
  const job::Digest digest = finish(cluster, 1);
  for (JobId id = 2; id < 8; ++id) finish(cluster, id);
  cluster.ask(ask::Delete{2});
  for (Cluster::Node& node : cluster.nodes)
    for (const char* suffix : {".list", "deleted.jobs"}) spoil(node, suffix);
  cluster.world.run_for(7s);
  start_with_registry(cluster, {}, {0, 1, 2});
  expect_done(cluster, 1, digest);
  for (const Cluster::Node& node : cluster.nodes) EXPECT_TRUE(node.store->buried().contains(2));
}

TEST(Histories, ADamagedListIsNotTakenForTheEarlierOneOfAnotherDisk) {
  Cluster cluster(3);
  cluster.world.run_for(2s);
  for (const std::size_t node : {0, 1}) cluster.nodes[node].machine->kill();
  for (int added = 0; added < 2; ++added) cluster.add_node();
  cluster.world.run_for(10s);
  cluster.nodes[2].machine->kill();
  cluster.world.run_for(5s);
  ASSERT_TRUE(
      std::holds_alternative<Accepted>(ask_all(cluster, ask::Submit{1, Cluster::make_job(shards, legs)})));
  spoil(cluster.nodes[2], ".list");
  start_with_registry(cluster, {}, {0, 1, 2});
  EXPECT_FALSE(is_denied(ask_all(cluster, ask::Status{1})));
  start_the_stopped(cluster);
  EXPECT_EQ(id_behind(cluster, 1), 1U);
}

TEST(Histories, NotesThatCannotBeReadAreNotTakenForNone) {
  Cluster cluster(5);
  finish(cluster, 1);
  cluster.world.run_for(10s);
  for (const std::size_t node : {0, 1, 2}) cluster.nodes[node].machine->kill();
  ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Delete{1, true})));
  for (const std::size_t node : {3, 4}) cluster.nodes[node].machine->drive.bad_sectors["deleted.jobs"] = 0;
  start_with_registry(cluster, {}, {0, 1, 2, 3, 4});
  EXPECT_EQ(id_behind(cluster, 1), 0U);
  cluster.nodes[3].machine->drive.bad_sectors.clear();
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{1})));
}

TEST(Histories, TheClusterWarnsWhileItsListsCannotBeMended) {
  Cluster cluster(3);
  cluster.world.run_for(2s);
  const auto warnings = [&] {
    return std::get<ClusterStatus>(ask_all(cluster, ask::Cluster{})).warnings.size();
  };
  const std::size_t before = warnings();
  std::vector<std::uint64_t> capacities;
  for (Cluster::Node& node : cluster.nodes) {
    spoil(node, ".list");
    capacities.push_back(std::exchange(node.machine->drive.capacity_bytes, 0));
  }
  cluster.world.run_for(7s);
  EXPECT_EQ(warnings(), before + 1);
  for (std::size_t node = 0; node < 3; ++node)
    cluster.nodes[node].machine->drive.capacity_bytes = capacities[node];
  cluster.world.run_for(7s);
  EXPECT_EQ(warnings(), before);
}

TEST(Histories, FoldersThatNeverHadAListDenyNoJobUntilTheOthersAreGivenUp) {
  Cluster cluster(4);
  for (const std::size_t node : {0, 1}) cluster.nodes[node].machine->kill();
  cluster.world.run_for(5s);
  ask_all(cluster, ask::Submit{1, Cluster::make_job(shards, legs)});
  cluster.world.run_for(5s);
  cut_power(cluster);
  for (const std::size_t node : {0, 1}) cluster.start(node);
  cluster.world.run_for(10s);
  ask_all(cluster, ask::Submit{2, Cluster::make_job(shards, legs)});
  cluster.world.run_for(5s);
  cut_power(cluster);
  for (Cluster::Node& node : cluster.nodes) remove_files(node, ".list");
  start_with_registry(cluster, {}, {2, 3});
  EXPECT_EQ(id_behind(cluster, 1), 1U);
  EXPECT_FALSE(is_denied(ask_all(cluster, ask::Status{2})));
  start_the_stopped(cluster);
  cluster.world.run_for(10s);
  EXPECT_EQ(id_behind(cluster, 2), 2U);
  ask_all(cluster, ask::ForgetDisks{.unlisted = true});
  EXPECT_TRUE(is_denied(ask_all(cluster, ask::Status{3})));
}

TEST(Histories, AForgottenNodeThatWakesAsItsNumberPassesDisturbsNoOther) {
  for (Duration delay = 0ms; delay < 3s; delay += 150ms) {
    Cluster cluster(5);
    const NodeId old = cluster.other(2), lost = cluster.other(1);
    cluster.nodes[lost].machine->kill();
    cluster.nodes[old].process().loop.pause();
    cluster.world.run_for(5s);
    cluster.ask(ask::SetService{{cluster.nodes[old].machine->address}, membership::Service::forgotten});
    cluster.world.run_for(35s);
    const membership::View before = cluster.view();
    const auto latency = std::exchange(cluster.world.conditions.registry.latency, 200ms);
    cluster.add_node();
    cluster.world.run_for(delay);
    cluster.nodes[old].process().loop.resume();
    cluster.world.run_for(5s);
    cluster.world.conditions.registry.latency = latency;
    ASSERT_TRUE(cluster.await([&] { return cluster.present() == 5; }, 30s)) << delay / 1ms;
    for (NodeId node = 0; node < 5; ++node)
      EXPECT_FALSE(before.alive(node) && cluster.view().has_lost(node, before)) << delay / 1ms;
    EXPECT_TRUE(std::get<ClusterStatus>(ask_all(cluster, ask::Cluster{})).knows_jobs) << delay / 1ms;
  }
}

}  // namespace
}  // namespace tidewright::control::losses
