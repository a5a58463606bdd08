#include "cluster.hpp"
#include "placement/owners.hpp"
#include "supply/cursors.hpp"
#include "supply/readers.hpp"

namespace tidewright::supply {
namespace {

using Chunk = std::vector<std::size_t>;
class ReadOnce : public SupplyTest, public testing::WithParamInterface<std::tuple<Chunk, bool>> {};

// A piece of three times is nearly a third of a node's room here, and hashing may give one node four of them.
TEST_P(ReadOnce, OrNearlyWhenAMembersReadersHoldTenSnapshots) {
  const WindFiles files(2, std::get<0>(GetParam()));
  start(files, 8, 2.5, std::get<1>(GetParam()));
  trace();
  EXPECT_GE(times_read(), 1);
  EXPECT_LE(times_read(), job_->field.files.slab_snapshots_max() > 1 ? 1.05 : 1);
}

TEST_P(ReadOnce, WhenAMembersReadersHoldSixteenSnapshots) {
  const WindFiles files(2, std::get<0>(GetParam()));
  start(files, 8, 4, std::get<1>(GetParam()));
  trace();
  EXPECT_EQ(times_read(), 1);
  EXPECT_GT(bytes_delivered_, 0);
}

TEST_P(ReadOnce, WhenOneNodeHoldsSevenSnapshots) {
  const WindFiles files(1, std::get<0>(GetParam()));
  start(files, 1, 7.1, std::get<1>(GetParam()), 4);
  trace();
  EXPECT_EQ(times_read(), 1);
}

TEST_P(ReadOnce, ForThreeJobsThatAreSnapshotsApart) {
  const WindFiles files(1, std::get<0>(GetParam()));
  start(files, 2, 7, std::get<1>(GetParam()));
  for (const JobId id : {job_id + 1, job_id + 2}) open(id);
  for (std::uint32_t n = 0; n < WindFiles::snapshots + 4; ++n) {
    for (std::uint32_t job = 0; job < 3; ++job) {
      if (n - 2 * job >= WindFiles::snapshots) continue;
      set_oldest(in_order(n - 2 * job), job_id + job);
      fetch_snapshot(in_order(n - 2 * job), job_id + job);
    }
    settle();
  }
  EXPECT_EQ(times_read(), 1);
}

INSTANTIATE_TEST_SUITE_P(Chunks, ReadOnce,
                         testing::Combine(testing::Values(Chunk{}, Chunk{1, 1, 19, 36}, Chunk{3, 4, 7, 10}),
                                          testing::Bool()));

TEST_F(SupplyTest, NothingIsReadThatNobodyAskedFor) {
  const WindFiles files(1, {});
  start(files, 3, 4);
  fetch_snapshot(0);
  settle();
  world_.run_for(5s);
  EXPECT_EQ(times_read(), 1.0 / WindFiles::snapshots);
}

// Evicting the least recently used would keep nothing that the second job comes to.
TEST_F(SupplyTest, AJobThatIsFarBehindFindsWhatFitsOfItsLeadersSlabs) {
  const WindFiles files(1, {});
  start(files, 1, 8.1);
  open(job_id + 1);
  fetch_snapshot(0, job_id + 1);
  for (const JobId id : {job_id, job_id + 1})
    for (std::uint32_t snapshot = 0; snapshot < WindFiles::snapshots; ++snapshot) {
      fetch_snapshot(snapshot, id);
      settle();
    }
  EXPECT_LT(times_read(), 1.7);
}

// Each traces on its own, a snapshot at a time. The last takes 100 ms for each, or stops for good.
struct Drifting : SupplyTest {
  struct Runner {
    NodeId node;
    JobId job;
    std::uint32_t next = 0;
    platform::Duration free_at{};
  };

  // Returns when the first has all.
  platform::Duration race(std::vector<Runner> runners, std::uint32_t last_stops_at = WindFiles::snapshots) {
    std::optional<platform::Duration> first_done;
    const auto is_waiting = [&](const Runner& runner) {
      return std::ranges::count(wanted_, &wind(runner.node, runner.job), &Wanted::wind) > 0;
    };
    while (!first_done || runners.back().next < last_stops_at || !wanted_.empty()) {
      for (Runner& runner : runners) {
        const bool is_last = &runner == &runners.back();
        if (is_waiting(runner) || world_.now() < runner.free_at) continue;
        if (runner.next == (is_last ? last_stops_at : WindFiles::snapshots)) {
          if (!is_last && !first_done) first_done = world_.now();
          continue;
        }
        wind(runner.node, runner.job).set_oldest(0, in_order(std::max(runner.next, 1U) - 1));
        for (field::BrickIndex brick = 0; brick < bricks_->count(); ++brick)
          fetch(runner.node, {0, in_order(runner.next), brick}, runner.job);
        ++runner.next;
        runner.free_at = world_.now() + (is_last ? 100ms : 0ms);
      }
      advance();
      world_.run_for(1ms);
      if (world_.now() > 60s) return world_.now();
    }
    return *first_done;
  }

  const WindFiles files{1, {1, 1, 19, 36}};
};

TEST_F(Drifting, AFastNodeStaysWithinWhatTheReadersCanKeepForASlowOne) {
  start(files, 3, 2.5, true);
  EXPECT_LT(race({{0, job_id}, {1, job_id}}), 1600ms);
  EXPECT_EQ(times_read(), 1);
}

TEST_F(Drifting, SoDoesAFastJob) {
  start(files, 2, 3.5);
  open(job_id + 1);
  EXPECT_LT(race({{0, job_id}, {0, job_id + 1}}), 1600ms);
  EXPECT_EQ(times_read(), 1);
}

TEST_F(Drifting, NobodyWaitsLongForOneThatHasStopped) {
  start(files, 3, 2.5);
  EXPECT_LT(race({{0, job_id}, {1, job_id}}, 2), 5s);
}

TEST_F(Drifting, NorForOneThatSwingsToAndFro) {
  start(files, 3, 2.5);
  std::uint32_t swings = 0;
  const std::function<void()> swing = [&] {
    const std::uint32_t oldest = ++swings % 2;
    wind(1).set_oldest(0, oldest);
    if (swings == 1) fetch(1, {0, oldest, 0});
    world_.after(300ms, swing);
  };
  swing();
  EXPECT_LT(race({{0, job_id}, {2, job_id}}), 6s);
}

TEST_F(Drifting, OneThatHasBegunAgainAdvancesAgain) {
  start(files, 1, 2.5);
  const platform::Clock& clock = nodes_[0]->process.platform().clock;
  Cursors cursors(clock);
  const Cursors::Place place{job_id, 1, job_->field, 0, false};
  const auto advances_to = [&](std::uint32_t oldest, platform::Duration after) {
    world_.run_for(after);
    cursors.note_ask(place, oldest, oldest);
    return cursors.of(Moment::of(job_->field, 0, 0).member).begin()->second.advanced_at == clock.now();
  };
  EXPECT_TRUE(advances_to(12, 1s));
  EXPECT_FALSE(advances_to(0, 10s));
  EXPECT_FALSE(advances_to(1, 1s));
  EXPECT_TRUE(advances_to(2, 3s));
  EXPECT_TRUE(advances_to(3, 100ms));
}

TEST_F(Drifting, ASmallJobDoesNotWaitForALargeOne) {
  start(files, 2, 3.5);
  const auto large = std::make_shared<job::Job>(*job_);
  large->seeding.count = 1'000'000;
  job_ = large;
  open(job_id + 1);
  EXPECT_LT(race({{0, job_id}, {0, job_id + 1}}), 500ms);
}

TEST_F(SupplyTest, AJobThatAsksForLittleIsNotStarvedByOneThatAsksForAll) {
  const WindFiles files(1, {1, 1, 19, 36});
  world_.conditions.background_latency = 100ms;
  start(files, 1, 200);
  open(job_id - 1);
  for (std::uint32_t snapshot = 1; snapshot < WindFiles::snapshots; ++snapshot)
    fetch_snapshot(snapshot, job_id - 1);
  run_for(1ms);
  const auto lease = wind(0).hold({}, 0);
  world_.run_for(350ms);
  EXPECT_TRUE(lease->ready());
  EXPECT_FALSE(advance());
}

TEST_F(SupplyTest, OnlyJobsOnTheSameFilesMustAgreeOnReaders) {
  const WindFiles files(1, {}), others(1, {});
  start(files, 1, 2);
  const auto apart = nodes_[0]->supply.open(job_id + 1, others.job());
  EXPECT_FALSE(wind(0).shares_wind() || apart->shares_wind());
  open(job_id + 2);
  EXPECT_TRUE(wind(0).shares_wind() && wind(0, job_id + 2).shares_wind() && !apart->shares_wind());
  nodes_[0]->jobs.erase(job_id + 2);
  EXPECT_FALSE(wind(0).shares_wind());
}

TEST_F(SupplyTest, JobsShareTheRoomAndEachCanHoldAFewBricks) {
  const WindFiles files(1, {});
  start(files, 1, 2);
  const std::size_t alone = wind(0).bricks_max();
  std::vector<Lease> leases;
  const auto key = [&](std::uint32_t n) {
    return field::BrickKey{0, n / bricks_->count(), n % bricks_->count()};
  };
  while (const auto lease = wind(0).hold(key(leases.size()), 0)) leases.push_back(*lease);
  EXPECT_EQ(leases.size(), alone);
  EXPECT_TRUE(wind(0).hold(key(0), 0));
  open(job_id + 1);
  EXPECT_EQ(wind(0).bricks_max(), alone / 2);
  for (JobId id = job_id + 2; id < job_id + 100; ++id) open(id);
  EXPECT_EQ(wind(0).bricks_max(), JobSupply::bricks_min);
  fetch_snapshot(9, job_id + 50);
  settle();
  leases.clear();
  EXPECT_EQ(wind(0).bricks_held(), 0U);
}

TEST_F(SupplyTest, ATaskThatCannotWaitReadsForItselfAndLeavesAFetchAlone) {
  const WindFiles files(1, {3, 4, 7, 10});
  start(files, 2, 4);
  fetch(0, {0, 7, 1});
  advance();
  for (field::BrickKey key{0, 7, 0}; key.brick < bricks_->count(); ++key.brick)
    EXPECT_TRUE(WindFiles::is_right(*bricks_, key, wind(0).provider().get(key)->get()));
  settle();
}

TEST_F(SupplyTest, ATaskWaitsForAnyBrickUntilItsJobIsPausedOrStops) {
  const WindFiles files(1, {});
  tasks_can_wait_ = true;
  start(files, 3, 0.1);
  Provider provider = wind(0).provider();
  std::vector<field::BrickValues> in_use;
  for (field::BrickKey key{0, 7, 0}; key.brick < bricks_->count(); ++key.brick)
    EXPECT_TRUE(WindFiles::is_right(*bricks_, key, in_use.emplace_back(provider.get(key).value()).get()));
  EXPECT_GT(in_use.size(), wind(0).bricks_max());

  std::filesystem::remove(files.path(0));
  const Error error = provider.get({0, 8, 0}).error();
  EXPECT_EQ(error.message, wind(0).trouble().value().message);
  world_.after(1ms, [&] { nodes_[0]->jobs.clear(); });
  EXPECT_EQ(provider.get({0, 9, 0}).error().message, "the job has stopped");
}

TEST_F(SupplyTest, WithTooLittleMemoryItReadsAgain) {
  const WindFiles files(3, {4, 6, 19, 36});
  start(files, 2, 0.01);
  trace();
  EXPECT_GT(times_read(), 1);
}

TEST_F(SupplyTest, TracingThatStartsOverIsNotCrowdedOutByLaterSnapshots) {
  const WindFiles files(1, {});
  start(files, 4, 2);
  for (int wave = 0; wave < 3; ++wave) trace();
  EXPECT_LT(times_read(), 3 * 1.3);
}

TEST_F(SupplyTest, LostMessagesAndASlowLinkCostOnlyTime) {
  const WindFiles files(1, {});
  is_lost_ = [&](NodeId, NodeId, std::size_t) { return random_() % 5 == 0; };
  world_.conditions.network.bytes_per_second = 1e6;
  world_.conditions.network.reorder_chance = 0.2;
  start(files, 5, 2);
  trace();
}

TEST_F(SupplyTest, ASlowDiskIsWaitedFor) {
  const WindFiles files(1, {});
  world_.conditions.background_latency = 5s;
  start(files, 4, 3);
  trace();
  EXPECT_EQ(times_read(), 1);
}

TEST_F(SupplyTest, AFilesystemThatHangsIsTroubleUntilItAnswers) {
  const WindFiles files(1, {});
  world_.conditions.background_latency = 40s;
  start(files, 3, 4);
  fetch(0, {});
  run_for(10s);
  for (int second = 0; second < 25; ++second, run_for(1s))
    ASSERT_TRUE(wind(0).trouble() && wind(0).trouble()->kind == Error::Kind::unavailable &&
                wind(0).trouble()->message.starts_with(files.path(0).string()));
  world_.conditions.background_latency = 1ms;
  settle();
  EXPECT_FALSE(wind(0).trouble());
}

TEST_F(SupplyTest, AnotherReadsForANodeThatTheViewCallsAbsent) {
  const WindFiles files(1, {});
  start(files, 4, 4);
  nodes_[3]->process.loop.pause();
  askers_.pop_back();
  for (const std::uint32_t snapshot : {0, 1}) fetch_snapshot(snapshot);
  ASSERT_FALSE(run_for(100ms));
  view_.members[3].standing = membership::Standing::absent;
  publish_view();
  EXPECT_TRUE(run_for(100ms));
  trace();
  EXPECT_EQ(times_read(), 1);
}

TEST_F(SupplyTest, AfterTwoReadersHaveDiedNoThirdIsAskedForAWhile) {
  const WindFiles files(1, {});
  start(files, 12, 4);
  std::set<NodeId> asked;
  is_lost_ = [&](NodeId from, NodeId to, std::size_t bytes) {
    if (from == 0 && bytes == 0) asked.insert(to);
    return bytes == 0;
  };
  fetch(0, {});
  // Each dies of being asked, and the coordinator sees that at once.
  for (int round = 0; round < 2; ++round) {
    ASSERT_FALSE(run_for(20ms));
    for (const NodeId node : std::exchange(asked, {}))
      view_.members[node].standing = membership::Standing::absent;
    publish_view();
  }
  is_lost_ = [&](NodeId, NodeId to, std::size_t) { return !view_.present(to); };
  EXPECT_FALSE(run_for(2s));
  EXPECT_TRUE(run_for(2s));
}

TEST_F(SupplyTest, ReadersThatDieWithNoPartInCommonHoldNoRequestBack) {
  const WindFiles files(1, {});
  start(files, 12, 4);
  for (std::uint32_t snapshot = 0; snapshot < 2; ++snapshot) {
    NodeId asked = no_node;
    is_lost_ = [&](NodeId from, NodeId to, std::size_t bytes) {
      if (from == 0 && bytes == 0 && asked == no_node) asked = to;
      return to == asked;
    };
    fetch(0, {0, snapshot, 0});
    ASSERT_FALSE(run_for(20ms));
    view_.members.at(asked).standing = membership::Standing::absent;
    publish_view();
    EXPECT_TRUE(run_for(200ms));
  }
}

TEST_F(SupplyTest, TheLossOfAnotherZoneHoldsNoRequestBack) {
  const WindFiles files(1, {});
  start(files, 12, 4);
  for (NodeId node = 0; node < 12; ++node) view_.members[node].zone = node < 2 ? "a" : "b";
  publish_view();
  is_lost_ = [](NodeId, NodeId to, std::size_t) { return to >= 2; };
  for (std::uint32_t snapshot = 0; snapshot < 3; ++snapshot) fetch(0, {0, snapshot, 0});
  ASSERT_FALSE(run_for(20ms));
  for (NodeId node = 2; node < 12; ++node) view_.members[node].standing = membership::Standing::absent;
  publish_view();
  EXPECT_TRUE(run_for(200ms));
}

TEST_F(SupplyTest, WhatWasAskedOfANodeThatIsPassedOverIsAskedOfItsSuccessor) {
  const WindFiles files(1, {});
  start(files, 4, 4);
  nodes_[3]->process.loop.pause();
  wind(0).set_spans({{0, {Seats::in_order(4), {3, 4}}}}, {});
  fetch(0, {});
  ASSERT_FALSE(run_for(50ms));
  wind(0).set_spans({{0, {Seats::in_order(4), {0, 3}}}}, {});
  ASSERT_FALSE(run_for(50ms));
  wind(0).set_spans({{0, {Seats::in_order(4), {0, 3}}}}, std::array<NodeId, 1>{3});
  EXPECT_TRUE(run_for(50ms));
}

TEST_F(SupplyTest, ASilentReaderIsLeftEvenIfTheViewKeepsIt) {
  const WindFiles files(1, {});
  start(files, 4, 4);
  nodes_[3]->process.loop.pause();
  askers_.pop_back();
  trace();
  EXPECT_LT(times_read(), 1.3);
}

TEST_F(SupplyTest, ANodeThatGetsNoDeliveryReadsForItself) {
  const WindFiles files(1, {});
  is_lost_ = [](NodeId from, NodeId to, std::size_t body_bytes) {
    return (to == 0 && body_bytes > 0) || (from == 0 && to % 2 == 1);
  };
  start(files, 9, 4);
  trace();
}

TEST_F(SupplyTest, AnAskWaitsForItsJobToArrive) {
  const WindFiles files(1, {});
  start(files, 2, 4);
  nodes_[1]->jobs.clear();
  askers_.pop_back();
  fetch_snapshot(0);
  ASSERT_FALSE(run_for(50ms));
  nodes_[1]->jobs[job_id] = nodes_[1]->supply.open(job_id, job_);
  EXPECT_TRUE(run_for(50ms));
}

TEST_F(SupplyTest, AStoppedJobLeavesTheNodeIdle) {
  const WindFiles files(1, {});
  start(files, 3, 4);
  fetch_snapshot(0);
  advance();
  world_.run_for(500us);
  Provider provider = wind(0).provider();
  for (const auto& node : nodes_) node->jobs.clear();
  world_.run_for(5s);
  const std::uint64_t events = world_.scheduler.events_run();
  world_.run_for(60s);
  EXPECT_EQ(world_.scheduler.events_run(), events);
  EXPECT_EQ(provider.get({}).error().kind, Error::Kind::unavailable);
}

TEST_F(SupplyTest, AMissingFileIsUnavailableUntilItReturns) {
  const WindFiles files(1, {});
  start(files, 3, 4);
  const std::string away = files.path(0).string() + ".away";
  std::filesystem::rename(files.path(0), away);
  fetch_snapshot(0);
  run_for(5s);
  ASSERT_EQ(wanted_.size(), bricks_->count());
  for (NodeId node = 0; node < 3; ++node)
    EXPECT_EQ(wind(node).trouble().value().kind, Error::Kind::unavailable);
  std::filesystem::rename(away, files.path(0));
  trace();
  EXPECT_FALSE(wind(0).trouble());
}

TEST_F(SupplyTest, AChangedFileIsAFailureOnceAStepReadsIt) {
  const WindFiles files(1, {});
  tasks_can_wait_ = true;
  start(files, 3, 4);
  std::filesystem::last_write_time(files.path(0), std::filesystem::last_write_time(files.path(0)) + 1ms);
  std::optional<Lease> ahead = wind(0).hold({0, 2, 0}, 2);
  const std::optional<Lease> now = wind(0).hold({}, 0);
  world_.run_for(60s);
  EXPECT_TRUE(ahead->ready() && now->ready());
  EXPECT_FALSE(wind(0).trouble());
  ahead.reset();
  EXPECT_EQ(wind(0).bricks_held(), 1);

  // Each step fetches it anew, whether its own fetch has been given up, or is still going on.
  const std::optional<Lease> joined = wind(1).hold({}, 2);
  for (const NodeId node : {1, 0}) {
    const Error error = wind(node).provider().get({}).error();
    EXPECT_EQ(error.kind, Error::Kind::failure);
    EXPECT_TRUE(error.message.starts_with(files.path(0).string() + " has changed"));
    EXPECT_EQ(wind(node).trouble().value().message, error.message);
  }
}

TEST_F(SupplyTest, ABrickThatWasGivenUpIsWholeIfItCanBeReadLater) {
  const WindFiles files(1, {});
  tasks_can_wait_ = true;
  start(files, 3, 4);
  const auto written = std::filesystem::last_write_time(files.path(0));
  std::filesystem::last_write_time(files.path(0), written + 1ms);
  const std::optional<Lease> lease = wind(0).hold({}, 1);
  world_.run_for(5s);
  ASSERT_TRUE(lease->ready());
  std::filesystem::last_write_time(files.path(0), written);
  EXPECT_TRUE(WindFiles::is_right(*bricks_, {}, wind(0).provider().get({}).value().get()));
}

TEST_F(SupplyTest, WhatMakesNoSenseIsNotAnswered) {
  const WindFiles files(1, {});
  start(files, 1, 4);
  platform::Network& stranger = world_.add_machine("stranger:1").start().network;
  const auto tap = std::exchange(world_.fabric.tap, nullptr);
  const field::Box point{{0, 0, 0}, {1, 1, 1}};
  for (const Ask& ask :
       {Ask{job_id, 1, 1, 0, 0, 0, {{0, 0, point}}}, Ask{job_id, 2, 0, 99, 0, 0, {{0, 0, point}}},
        Ask{job_id, 3, 0, 0, 99, 0, {{0, 0, point}}}, Ask{job_id, 4, 0, 0, 0, 0, {{4, 0, point}}},
        Ask{job_id, 5, 0, 0, 0, 0, {{0, 999, point}}},
        Ask{job_id, 6, 0, 0, 0, 0, {{0, 0, {{-1, 0, 0}, {2, 1, 1}}}}},
        Ask{job_id, 7, 0, 0, 0, 0, {{0, 0, {{1, 0, 0}, {INT32_MAX, 1, 1}}}}},
        Ask{job_id, 8, 0, 0, 0, 0, {{0, 0, point}}}})
    for (Bytes frame = wire::encode(Message{ask}); !frame.empty(); frame.pop_back())
      stranger.send(stranger.peer("n:0"), platform::Channel::wind, frame);
  world_.fabric.tap = tap;
  world_.run_for(1s);
  EXPECT_EQ(bytes_delivered_, sizeof(float));
}

struct WhoReads : testing::Test {
  std::vector<NodeId> deal(std::uint32_t member, const Spans& spans = {}) const {
    std::vector<NodeId> dealt;
    for (field::SlabKey key{member}; key.snapshot < WindFiles::snapshots; ++key.snapshot)
      for (key.variable = 0; key.variable < WindFiles::variables; ++key.variable)
        for (key.slab = 0; key.slab < field::Slabs(job->field, key).count(); ++key.slab)
          dealt.push_back(readers.of(key, view, spans));
    return dealt;
  }
  void set_nodes(std::size_t nodes) {
    view.members.resize(nodes, {.standing = membership::Standing::present});
  }

  const WindFiles files{2, {1, 1, 19, 36}};
  const job::SharedJob job = files.job();
  const Readers readers{*job};
  membership::View view;
};

TEST_F(WhoReads, MembersWithFewNodesLieInARowOverThem) {
  set_nodes(3);
  const auto first = deal(0), second = deal(1);
  EXPECT_EQ(std::set(first.begin(), first.end()), (std::set<NodeId>{0, 1}));
  EXPECT_EQ(std::set(second.begin(), second.end()), (std::set<NodeId>{1, 2}));
}

TEST_F(WhoReads, TheOwnerOfATileReadsItsSlabsAtEverySnapshot) {
  set_nodes(8);
  job::Job tiled = *job;
  tiled.plan.grid.tile = {WindFiles::nx, 4, 2};
  for (field::Layout& layout : tiled.field.files.layouts) layout.slab = {WindFiles::nx, 2, 1};
  const Spans moved{{0, {Seats::in_order(8), {5, 8}}}};
  for (field::SlabKey key; key.snapshot < 3; ++key.snapshot) {
    const field::Slabs slabs(tiled.field, key);
    for (key.slab = 0; key.slab < slabs.count(); ++key.slab) {
      field::Index cell = slabs.box(key.slab).first;
      for (int axis = 0; axis < 3; ++axis)
        cell[axis] = std::min(cell[axis], tiled.field.axes[axis].cells() - 1);
      const auto owner_within = [&](job::NodeSpan span) {
        return placement::owner_of(tiled.plan.grid, 0, cell, {Seats::in_order(8), span},
                                   [](NodeId) { return true; });
      };
      EXPECT_EQ(Readers(tiled).of(key, view, {}), owner_within({0, 8}));
      EXPECT_EQ(Readers(tiled).of(key, view, moved), owner_within({5, 8}));
    }
  }
}

TEST_F(WhoReads, WholeLevelsAreDealtAmongTheMembersNodes) {
  set_nodes(8);
  job::Job tiled = *job;
  tiled.plan.grid.tile = {WindFiles::nx, 4, 2};
  std::set<NodeId> of_one_level;
  for (field::SlabKey key; key.snapshot < WindFiles::snapshots; ++key.snapshot)
    of_one_level.insert(Readers(tiled).of(key, view, {{0, {Seats::in_order(8), {0, 4}}}}));
  EXPECT_EQ(of_one_level, (std::set<NodeId>{0, 1, 2, 3}));
}

TEST_F(WhoReads, ALostNodeMovesOnlyItsOwnSlabs) {
  set_nodes(8);
  const Spans half{{0, {Seats::in_order(8), {0, 4}}}};
  const auto before = deal(0, half);
  view.members[1].standing = membership::Standing::absent;
  const auto after = deal(0, half);
  for (std::size_t i = 0; i < before.size(); ++i) EXPECT_EQ(before[i] != after[i], before[i] == 1);
  for (const NodeId node : {0, 2, 3}) view.members[node].standing = membership::Standing::absent;
  EXPECT_GE(std::ranges::min(deal(0, half)), 4);
  EXPECT_LT(std::ranges::max(deal(0, half)), 8);
}

}  // namespace
}  // namespace tidewright::supply
