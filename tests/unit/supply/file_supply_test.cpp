#include "supply/file_supply.hpp"

#include "dataset/source.hpp"
#include "sim/world/world.hpp"
#include "supply/file_letters.hpp"
#include "wind_files.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;
constexpr JobId job_id = 7;
constexpr double slab_share = 0.4;  // of the field memory

// Nodes that have nothing but a FileSupply, and a post between them that does as the test says.
class FileSupplyTest : public testing::Test {
 protected:
  struct Node : exchange::Post, platform::Background {
    Node(FileSupplyTest& its_test, NodeId its_id, std::size_t memory_bytes)
        : test(its_test),
          id(its_id),
          process(test.world_.add_machine("n:" + std::to_string(id)).start()),
          supply(process.platform(), *this, *this, memory_bytes) {}

    void run(std::function<void()> work, std::function<void()> done) override {
      process.loop.after(test.cutting_delay_ + 1us * (test.random_() % 300),
                         [cut = std::move(work), then = std::move(done)]() mutable {
                           std::exchange(cut, nullptr)();
                           then();
                         });
    }

    void subscribe(exchange::Topic, Reader& given) override { reader = &given; }
    bool has_credit(NodeId to) const override { return test.has_credit_(id, to); }
    void send(NodeId to, exchange::Topic, ByteView head, ByteView body) override {
      Bytes letter(head.begin(), head.end());
      append(letter, body);
      EXPECT_LE(letter.size(), exchange::letter_bytes_max);
      if (!has_credit(to) || test.is_lost_(id, to, body.size())) return;
      Node& receiver = *test.nodes_.at(to);
      receiver.process.loop.after(1us * (test.random_() % 3000),
                                  [this, &receiver, letter, size = body.size()] {
                                    test.bytes_delivered_ += size;
                                    receiver.reader->on_letter(id, letter);
                                  });
    }

    FileSupplyTest& test;
    NodeId id;
    Reader* reader = nullptr;
    sim::Process& process;
    FileSupply supply;
  };

  void start(const WindFiles& files, NodeId nodes, double snapshots_each, bool backward = false) {
    job_ = files.job(backward);
    bricks_.emplace(job_->field, job_->plan.bricks);
    view_.members.assign(nodes, {.standing = membership::Standing::present});
    for (NodeId id = 0; id < nodes; ++id) {
      nodes_.push_back(
          std::make_unique<Node>(*this, id, snapshots_each * WindFiles::snapshot_bytes / slab_share));
      nodes_.back()->supply.start(job_id, job_);
      askers_.push_back(id);
    }
    publish_view();
  }

  void publish_view() {
    for (const auto& node : nodes_)
      node->supply.set_view(std::make_shared<membership::View>(view_), node->id);
  }

  void fetch(NodeId node, field::BrickKey key) {
    const std::shared_ptr<float> values(new float[bricks_->floats_max()], std::default_delete<float[]>());
    ++outstanding_;
    nodes_[node]->supply.fetch(job_id, key, values, [this, key, values](Result<> result) {
      --outstanding_;
      if (!result) return errors_.push_back(result.error());
      field::interleave_wind(*bricks_, key.brick, values.get());
      EXPECT_TRUE(WindFiles::is_right(*bricks_, key, values.get())) << key.snapshot << ' ' << key.brick;
    });
  }

  void fetch_snapshot(std::uint32_t snapshot) {
    for (std::uint32_t member = 0; member < job_->field.members; ++member)
      for (field::BrickIndex brick = 0; brick < bricks_->count(); ++brick)
        fetch(askers_[random_() % askers_.size()], {member, snapshot, brick});
  }

  void settle() {
    ASSERT_TRUE(world_.run_until([&] { return outstanding_ == 0; }, 120s));
  }

  // As tracing does: fetches ahead, and now and then comes back for a brick of a snapshot in use.
  void trace() {
    const auto in_order = [&](std::uint32_t n) {
      return job_->timeline.dt < 0 ? WindFiles::snapshots - 1 - n : n;
    };
    for (std::uint32_t n = 0; n < WindFiles::snapshots; ++n) {
      fetch_snapshot(in_order(n));
      if (n >= 3) fetch(askers_[0], {0, static_cast<std::uint32_t>(in_order(n - 3)), n});
      settle();
    }
    EXPECT_TRUE(errors_.empty());
  }

  double times_read() const {
    std::uint64_t loaded = 0;
    for (const auto& node : nodes_) loaded += node->supply.bytes_loaded(job_id);
    const double size = job_->field.members * WindFiles::snapshots * WindFiles::snapshot_bytes;
    return static_cast<double>(loaded - bytes_delivered_) / size;
  }

  sim::World world_{1};
  std::mt19937 random_{2};
  std::function<bool(NodeId, NodeId)> has_credit_ = [](NodeId, NodeId) { return true; };
  std::function<bool(NodeId, NodeId, std::size_t)> is_lost_ = [](NodeId, NodeId, std::size_t) {
    return false;
  };
  platform::Duration cutting_delay_{};
  job::SharedJob job_;
  std::optional<field::Bricks> bricks_;
  membership::View view_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<NodeId> askers_;
  std::size_t outstanding_ = 0;
  std::uint64_t bytes_delivered_ = 0;
  std::vector<Error> errors_;
};

using Chunk = std::vector<std::size_t>;
class ReadOnce : public FileSupplyTest, public testing::WithParamInterface<std::tuple<Chunk, bool>> {};

TEST_P(ReadOnce, WhenEachTeamHoldsTenSnapshots) {
  const WindFiles files(2, std::get<0>(GetParam()));
  start(files, 8, 2.5, std::get<1>(GetParam()));
  trace();
  EXPECT_EQ(times_read(), 1);
  EXPECT_GT(bytes_delivered_, 0);
}

INSTANTIATE_TEST_SUITE_P(Chunks, ReadOnce,
                         testing::Combine(testing::Values(Chunk{}, Chunk{1, 1, 19, 36}, Chunk{3, 4, 7, 10}),
                                          testing::Bool()));

TEST_F(FileSupplyTest, ReadingStraightFromTheFilesGivesTheSameBricks) {
  const WindFiles files(1, {3, 4, 7, 10});
  start(files, 1, 1);
  std::vector<float> values(bricks_->floats_max());
  for (const std::size_t room_bytes : {std::size_t{0}, MiB}) {
    dataset::Source source(*bricks_, room_bytes);
    for (field::BrickKey key{0, 7, 0}; key.brick < bricks_->count(); ++key.brick) {
      ASSERT_TRUE(source.fill(key, values.data()));
      EXPECT_TRUE(WindFiles::is_right(*bricks_, key, values.data()));
    }
  }
}

TEST_F(FileSupplyTest, ChunksOfManySnapshotsAreGivenMoreOfTheMemory) {
  const WindFiles files(1, {8, 6, 19, 36});
  start(files, 4, 1.7);
  EXPECT_GT(nodes_[0]->supply.share_bytes(job_->field), 3 * WindFiles::snapshot_bytes);
  trace();
  EXPECT_EQ(times_read(), 1);
}

TEST_F(FileSupplyTest, JobsShareTheLead) {
  const WindFiles files(1, {});
  start(files, 4, 4.1);
  FileSupply& supply = nodes_[0]->supply;
  EXPECT_EQ(supply.lead_max(job_id), 12);
  supply.start(job_id + 1, job_);
  EXPECT_EQ(supply.lead_max(job_id), 4);
  supply.stop(job_id + 1);
  EXPECT_EQ(supply.lead_max(job_id), 12);
}

TEST_F(FileSupplyTest, StepsThatSpanSeveralSnapshotsLeadByFewerWindows) {
  const WindFiles files(1, {});
  start(files, 4, 4.1);
  const auto striding = std::make_shared<job::Job>(*job_);
  striding->timeline = {0, 3, 5};
  FileSupply& supply = nodes_[0]->supply;
  supply.stop(job_id);
  supply.start(job_id, striding);
  EXPECT_EQ(supply.lead_max(job_id), 4);
}

TEST_F(FileSupplyTest, WithTooLittleMemoryItReadsAgain) {
  const WindFiles files(3, {4, 6, 19, 36});
  start(files, 2, 0.01);
  trace();
  EXPECT_GT(times_read(), 1);
}

TEST_P(ReadOnce, WhenTracingLeadsItsFrontierByAllThatIsAllowed) {
  const WindFiles files(1, std::get<0>(GetParam()));
  const bool backward = std::get<1>(GetParam());
  start(files, 3, 3.1, backward);
  const std::uint32_t span = nodes_[0]->supply.lead_max(job_id) + 2;
  EXPECT_GE(span, 6);
  for (std::uint32_t frontier = 0; frontier + span <= WindFiles::snapshots; ++frontier)
    for (std::uint32_t n = frontier; n < frontier + span; ++n) {
      fetch_snapshot(backward ? WindFiles::snapshots - 1 - n : n);
      settle();
    }
  EXPECT_EQ(times_read(), 1);
}

TEST_F(FileSupplyTest, TheNextSnapshotIsReadAhead) {
  const WindFiles files(1, {});
  start(files, 3, 4);
  fetch_snapshot(0);
  world_.run_for(1s);
  EXPECT_EQ(times_read(), 2.0 / WindFiles::snapshots);
}

TEST_F(FileSupplyTest, TracingThatStartsOverIsNotCrowdedOutByLaterSnapshots) {
  const WindFiles files(1, {});
  start(files, 4, 2);
  for (int wave = 0; wave < 3; ++wave) trace();
  EXPECT_LT(times_read(), 3 * 1.3);
}

TEST_F(FileSupplyTest, LostLettersAndScarceCreditCostOnlyTime) {
  const WindFiles files(1, {});
  is_lost_ = [&](NodeId, NodeId, std::size_t) { return random_() % 5 == 0; };
  has_credit_ = [&](NodeId from, NodeId to) { return (world_.now() / 10ms + from + to) % 3 == 0; };
  start(files, 5, 2);
  trace();
}

TEST_F(FileSupplyTest, ASlowDiskIsWaitedFor) {
  const WindFiles files(1, {});
  world_.conditions.background_latency = 5s;
  start(files, 4, 3);
  trace();
  EXPECT_EQ(times_read(), 1);
}

TEST_F(FileSupplyTest, AnotherReadsForANodeThatTheViewCallsAbsent) {
  const WindFiles files(1, {});
  start(files, 4, 4);
  nodes_[3]->process.loop.pause();
  askers_.pop_back();
  fetch_snapshot(0);
  world_.run_for(100ms);
  ASSERT_GT(outstanding_, 0);
  view_.members[3].standing = membership::Standing::absent;
  publish_view();
  world_.run_for(100ms);
  EXPECT_EQ(outstanding_, 0);
  trace();
  EXPECT_EQ(times_read(), 1);
}

TEST_F(FileSupplyTest, ASilentReaderIsLeftEvenIfTheViewKeepsIt) {
  const WindFiles files(1, {});
  start(files, 4, 4);
  nodes_[3]->process.loop.pause();
  askers_.pop_back();
  trace();
  EXPECT_LT(times_read(), 1.3);
}

TEST_F(FileSupplyTest, ANodeThatGetsNoDeliveryReadsForItself) {
  const WindFiles files(1, {});
  is_lost_ = [](NodeId, NodeId to, std::size_t body_bytes) { return to == 0 && body_bytes > 0; };
  has_credit_ = [](NodeId from, NodeId to) { return from != 0 || to % 2 == 0; };
  start(files, 9, 4);
  trace();
}

TEST_F(FileSupplyTest, AnAskWaitsForItsJobToArrive) {
  const WindFiles files(1, {});
  start(files, 2, 4);
  nodes_[1]->supply.stop(job_id);
  fetch(0, {});
  world_.run_for(50ms);
  ASSERT_EQ(outstanding_, 1);
  nodes_[1]->supply.start(job_id, job_);
  world_.run_for(50ms);
  EXPECT_EQ(outstanding_, 0);
}

TEST_F(FileSupplyTest, AStoppedJobIsNeverAnsweredAndLeavesTheNodeIdle) {
  const WindFiles files(1, {});
  start(files, 3, 4);
  fetch_snapshot(0);
  const std::size_t asked = outstanding_;
  world_.run_for(500us);
  for (const auto& node : nodes_) node->supply.stop(job_id);
  world_.run_for(5s);
  const std::uint64_t events = world_.scheduler.events_run();
  world_.run_for(60s);
  EXPECT_EQ(outstanding_, asked);
  EXPECT_EQ(world_.scheduler.events_run(), events);
}

TEST_F(FileSupplyTest, AMissingFileIsUnavailableUntilItReturns) {
  const WindFiles files(1, {});
  start(files, 3, 4);
  const std::string away = files.path(0).string() + ".away";
  std::filesystem::rename(files.path(0), away);
  fetch_snapshot(0);
  settle();
  ASSERT_EQ(errors_.size(), bricks_->count());
  for (const Error& error : std::exchange(errors_, {})) EXPECT_EQ(error.kind, Error::Kind::unavailable);
  std::filesystem::rename(away, files.path(0));
  trace();
}

// The caller would fetch it again, and the old cut could land on wind that is already interleaved.
TEST_F(FileSupplyTest, AFetchDoesNotFailWhileItsBrickIsStillBeingCut) {
  const WindFiles files(1, {});
  start(files, 2, 4);
  cutting_delay_ = 2s;
  nodes_[1]->process.loop.pause();
  fetch(0, {});
  world_.run_for(100ms);
  std::filesystem::remove(files.path(0));
  nodes_[1]->process.loop.resume();
  world_.run_for(1s);
  EXPECT_EQ(outstanding_, 1);
  settle();
  EXPECT_EQ(errors_.size(), 1);
}

TEST_F(FileSupplyTest, AReadThatWaitsForTheRoomOfSlabsBeingCutGoesOnAfterwards) {
  const WindFiles files(1, {});
  start(files, 1, 0.01);
  cutting_delay_ = 1s;
  fetch(0, {});
  settle();
  EXPECT_TRUE(errors_.empty());
}

TEST_F(FileSupplyTest, AChangedFileIsAFailure) {
  const WindFiles files(1, {});
  start(files, 3, 4);
  std::filesystem::last_write_time(files.path(0), std::filesystem::last_write_time(files.path(0)) + 1ms);
  fetch(0, {});
  settle();
  ASSERT_EQ(errors_.size(), 1);
  EXPECT_EQ(errors_[0].kind, Error::Kind::failure);
  EXPECT_TRUE(errors_[0].message.starts_with(files.path(0).string() + " has changed"));
}

TEST_F(FileSupplyTest, WhatMakesNoSenseIsNotAnswered) {
  const WindFiles files(1, {});
  start(files, 2, 4);
  const field::Box point{{0, 0, 0}, {1, 1, 1}};
  const Ask ask{job_id,
                {{1, {1, 0, 0, 0}, point},
                 {2, {0, 99, 0, 0}, point},
                 {3, {0, 0, 4, 0}, point},
                 {4, {0, 0, 0, 1}, point},
                 {5, {}, {{-1, 0, 0}, {2, 1, 1}}},
                 {6, {}, {{1, 0, 0}, {INT32_MAX, 1, 1}}},
                 {7, {}, point}},
                {{0, 99, 0, 0}}};
  const Bytes letter = wire::encode(FileLetter{ask});
  for (std::size_t size = 0; size <= letter.size(); ++size)
    nodes_[0]->reader->on_letter(1, ByteView(letter).first(size));
  world_.run_for(1s);
  EXPECT_EQ(bytes_delivered_, sizeof(float));
}

}  // namespace
}  // namespace tidewright::supply
