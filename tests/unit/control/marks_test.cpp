// The high-water mark: what it counts, when it is durable, and what `drain` and health make of it.
#include "base/stored.hpp"
#include "control/health.hpp"
#include "unit/control/losses.hpp"

namespace tidewright::control::losses {
namespace {

using Held = std::vector<HighWaterMark::Held>;

TEST(HighWaterMark, OneShardsGainHidesNoOthersLoss) {
  const HighWaterMark mark{.legs = 2, .bands = {2, 5, 3}};
  EXPECT_EQ(mark.legs_missing(3, 0, Held{{2, 2}, {5, 5}, {3, 3}}), 0U);
  EXPECT_EQ(mark.legs_missing(3, 0, Held{{9, 9}, {4, 4}, {9, 9}}), 1U);
  EXPECT_EQ(mark.legs_missing(3, 2, Held{{3, 3}}), 0U);
  EXPECT_EQ(mark.legs_missing(3, 1, Held{{1, 3}}), 2U);
  EXPECT_EQ(mark.legs_missing(3, 1, Held{{1, 9}}), 1U);
}

TEST(HighWaterMark, OfVeryManyShardsIsSmallAndStillMissesOneLeg) {
  constexpr std::uint32_t many = 175'001;
  HighWaterMark mark{.legs = 40};
  for (std::uint32_t shard = 0; shard < many; ++shard) mark.add(many, shard, 50);
  EXPECT_LT(stored::encode(mark).size(), 2 * KiB);
  for (const std::uint32_t shard : {0U, 90'000U, many - 1}) {
    const auto [first, end] = mark.comparable(many, {shard, shard + 1});
    ASSERT_LT(end - first, 1000U);
    Held held(end - first, {50, 50});
    EXPECT_EQ(mark.legs_missing(many, first, held), 0U);
    held.at(shard - first) = {49, 49};
    EXPECT_EQ(mark.legs_missing(many, first, held), 1U);
    held.assign(end - first, {60, 60});
    held.at(shard - first) = {39, 39};
    EXPECT_EQ(mark.legs_missing(many, first, held), 1U);
  }
}

TEST(HighWaterMark, OfAnEarlierVersionsRecordIsWhatThatKept) {
  JobRecord record{.status = {.state = JobState::cancelled, .share_done = 0.25},
                   .outline = Cluster::make_job(4, 10)};
  record.status.stored_until = record.outline.timeline.time_at(record.outline.leg_end(1));
  EXPECT_EQ(record.mark(), (HighWaterMark{.legs = 2, .total = 10}));
  EXPECT_EQ(record.mark().comparable(4, {1, 2}).end, 4U);
  EXPECT_EQ(record.mark().legs_missing(4, 0, Held(4, {2, 2})), 2U);
  record.legs_confirmed = 3;
  EXPECT_EQ(record.mark().legs, 3U);
  record.legs_confirmed = 10;  // that stood for "unknown"
  EXPECT_EQ(record.mark().legs, 2U);
}

std::string drain(Cluster& cluster, std::size_t node) {
  const std::vector leaving{cluster.nodes[node].machine->address};
  cluster.ask(ask::SetService{leaving, membership::Service::draining});
  cluster.world.run_for(20s);
  return std::get<Departure>(cluster.ask(ask::Drained{leaving})).hindrance;
}

Health health(Cluster& cluster) { return Health::of(std::get<ClusterStatus>(cluster.ask(ask::Cluster{}))); }

std::vector<std::size_t> holders(const Cluster& cluster) {
  std::vector<std::size_t> found;
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node)
    if (!cluster.nodes[node].store->holdings().empty()) found.push_back(node);
  return found;
}

void restart_all(Cluster& cluster) {
  cut_power(cluster);
  start_the_stopped(cluster);
  cluster.world.run_for(15s);
}

TEST(Marks, HoldUpTheDrainOfOldCopiesOfFoldersUnderANewCoordinator) {
  for (const bool is_cancelled : {true, false}) {
    Cluster cluster(5);
    cluster.world.run_for(10s);
    std::vector<sim::Drive::Files> old, recent;
    for (const Cluster::Node& node : cluster.nodes) old.push_back(node.machine->drive.files());
    cluster.submit(1, 1, 1000);
    cluster.world.run_for(20s);
    const std::size_t holder = holders(cluster).at(0);
    const auto start_on = [&](const std::vector<sim::Drive::Files>& files) {
      for (std::size_t node = 0; node < files.size(); ++node) {
        cluster.nodes[node].machine->drive.replace_with(files[node]);
        cluster.start(node);
        cluster.nodes[node].tracer->trouble = Error{Error::Kind::unavailable, "its wind is away"};
      }
    };
    cut_power(cluster);
    for (const Cluster::Node& node : cluster.nodes) recent.push_back(node.machine->drive.files());
    // Only another version's job stands wholly still under a tracer that pretends.
    Backup backup = cluster.world.registry.backup();
    Bytes& value = backup.entries.at(keys::record(1)).value;
    JobRecord record = stored::decode<JobRecord>(value).value();
    if (!is_cancelled) record.outline.engine = "0.15.0";
    value = stored::encode(record);
    cluster.world.registry.go_back_to(backup);
    start_on(old);
    cluster.world.run_for(5s);
    if (is_cancelled) cluster.ask(ask::Cancel{1});
    EXPECT_NE(drain(cluster, holder).find("lacks chunks"), std::string::npos);
    EXPECT_GT(health(cluster).shortage.value().missing, 0U);
    cut_power(cluster);
    start_on(recent);
    cluster.world.run_for(15s);
    EXPECT_EQ(drain(cluster, holder), "");
  }
}

TEST(Marks, OutliveTheRegistryThoughBothHoldersStartOnOldCopies) {
  for (const bool goes_back : {false, true}) {
    for (const JobId id : {1, 2, 3, 4, 5}) {  // which chooses the nodes that keep the mark
      Cluster cluster(5);
      cluster.submit(id, 1, 1000);
      cluster.world.run_for(5s);
      const Backup registry = goes_back ? cluster.world.registry.backup() : Backup();
      std::map<std::size_t, sim::Drive::Files> old;
      for (const std::size_t node : holders(cluster)) old[node] = cluster.nodes[node].machine->drive.files();
      ASSERT_EQ(old.size(), 2U);
      cluster.world.run_for(30s);
      const double shown = cluster.status(id).stored_until;
      cut_power(cluster);
      cluster.world.registry.go_back_to(registry);
      for (const auto& [node, files] : old) cluster.nodes[node].machine->drive.replace_with(files);
      start_the_stopped(cluster);
      ASSERT_TRUE(std::holds_alternative<Accepted>(ask_all(cluster, ask::Cancel{id})));
      cluster.world.run_for(5s);
      const auto status = std::get<JobStatus>(ask_all(cluster, ask::Status{id}));
      ASSERT_LT(status.stored_until, shown);
      const job::Job job = Cluster::make_job(1, 1000);
      EXPECT_GE(job.timeline.time_at(job.leg_begin(status.mark.value().legs)), shown);
      EXPECT_NE(drain(cluster, old.begin()->first).find("lacks chunks"), std::string::npos);
    }
  }
}

TEST(Marks, RiseThoughOneOfThreeDisksStalls) {
  Cluster cluster(3);
  cluster.submit(1, 1, 1000);
  cluster.world.run_for(5s);
  for (std::size_t node = 0; node < 3; ++node)
    if (std::ranges::count(holders(cluster), node) == 0) set_latency(cluster, node, 1000s);
  cluster.world.run_for(2s);
  const double before = cluster.status(1).stored_until;
  cluster.world.run_for(8s);
  EXPECT_GT(cluster.status(1).stored_until, before);
}

TEST(Marks, AJobThatLacksNothingHoldsUpNoDrainThoughNodesWereAwayAsItWasCancelled) {
  Cluster cluster(5);
  cluster.submit(1, 6, 1000);
  cluster.world.run_for(5s);
  restart_all(cluster);
  const NodeId away = cluster.other(0);
  for (const NodeId node : {away, cluster.other(1)}) cluster.nodes[node].machine->kill();
  cluster.world.run_for(3s);
  cluster.ask(ask::Cancel{1});
  start_the_stopped(cluster);
  cluster.world.run_for(15s);
  EXPECT_TRUE(health(cluster).is_healthy);
  EXPECT_EQ(drain(cluster, away), "");
}

TEST(Marks, NorThoughTwoDisksWereReplacedInTurnWhileItRan) {
  Cluster cluster(5);
  cluster.submit(1, 6, 1000);
  const std::array replaced{cluster.other(0), cluster.other(1)};
  for (const NodeId node : replaced) {
    cluster.world.run_for(15s);
    cluster.nodes[node].machine->kill();
    cluster.nodes[node].machine->drive.replace_with({});
    cluster.start(node);
  }
  cluster.world.run_for(15s);
  cluster.ask(ask::Cancel{1});
  EXPECT_EQ(drain(cluster, replaced[0]), "");
}

TEST(Marks, StoredUntilIsNeverShownBeyondTheMarkInTheRegistry) {
  Cluster cluster(3);
  cluster.submit(1, 3, 1000);
  const job::Job job = Cluster::make_job(3, 1000);
  double shown = 0;
  for (int look = 0; look < 500; ++look, cluster.world.run_for(10ms)) {
    shown = cluster.status(1).stored_until;
    if (shown == 0) continue;
    const auto entries = cluster.world.registry.peek(keys::mark(1));
    ASSERT_EQ(entries.size(), 1U);
    const std::uint32_t marked = stored::decode<HighWaterMark>(entries[0].value).value().legs;
    ASSERT_LE(shown, job.timeline.time_at(job.leg_begin(marked)));
  }
  EXPECT_GT(shown, 0);
}

TEST(Marks, OfDoneAndDeletedJobsAreErased) {
  Cluster cluster(3);
  cluster.submit(1, 3, 10);
  cluster.submit(2, 3, 1000);
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.world.registry.peek(keys::marks).size(), 3U);
  ASSERT_TRUE(cluster.await(1, JobState::done, 20s));
  EXPECT_FALSE(cluster.status(1).mark);
  cluster.ask(ask::Delete{2});
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.world.registry.peek(keys::marks).size(), 1U) << "only the guard stays";
}

TEST(Marks, OfACancelledJobOutliveTheRegistryAndDamageToIt) {
  for (const bool is_lost : {true, false}) {
    Cluster cluster(3);
    const Backup empty = cluster.world.registry.backup();
    cluster.submit(1, 3, 1000);
    cluster.world.run_for(5s);
    cluster.ask(ask::Cancel{1});
    cluster.world.run_for(5s);
    cut_power(cluster);
    is_lost ? cluster.world.registry.go_back_to(empty) : damage(cluster, keys::marks);
    for (Cluster::Node& node : cluster.nodes) remove_files(node, ".chunks");
    restart_all(cluster);
    EXPECT_GT(health(cluster).shortage.value().missing, 30U);
  }
}

TEST(Marks, AReaderOfAnUnfinishedJobIsLedToABackUpThatShowsItWasDone) {
  Cluster cluster(3);
  cluster.submit(1, shards, 1000);
  const JobStatus done{.id = 1, .state = JobState::done, .digest = job::Digest{7, 0}};
  cluster.ask(ask::Submit{.job = 2, .definition = Cluster::make_job(shards, 1000), .backed_up = done});
  EXPECT_EQ(std::get<JobStatus>(cluster.ask(ask::Status{.job = 1, .exact = true})).id, 2U);
  EXPECT_EQ(cluster.status(1).id, 1U);
}

TEST(Marks, AReaderAwaitsLivingNodesThatHaveNotBeenHeardSinceTheJobStopped) {
  Cluster cluster(4);
  cluster.submit(1, 8, 1000);
  cluster.world.run_for(3s);
  const NodeId behind = cluster.other(0);
  cluster.nodes[behind].process().loop.pause();
  cluster.send(cluster.view().coordinator, ask::Cancel{1});
  cluster.world.run_for(200ms);
  const auto locate = [&] { return std::get<Locations>(cluster.ask(ask::Locate{1, 0, 8})); };
  EXPECT_TRUE(locate().checking.contains(behind));
  EXPECT_TRUE(locate().may_have_more);
  cluster.nodes[behind].process().loop.resume();
  cluster.world.run_for(2s);
  EXPECT_TRUE(locate().checking.empty());
  EXPECT_FALSE(locate().may_have_more);
}

TEST(Marks, AJobThatHasNotEndedIsNeverWhollyStepped) {
  EXPECT_EQ((JobStatus{.state = JobState::paused, .share_done = 1}).share_stepped_or_done(), 0.99);
  EXPECT_EQ((JobStatus{.state = JobState::cancelled, .share_done = 1}).share_stepped_or_done(), 1);
  EXPECT_EQ((JobStatus{.state = JobState::repairing, .share_done = 1, .digest = job::Digest()})
                .share_stepped_or_done(),
            1);
}

}  // namespace
}  // namespace tidewright::control::losses
