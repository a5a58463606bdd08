// A crowd that is shed to many nodes, which all want the slabs of one owner.
#include "cluster.hpp"

namespace tidewright::supply {
namespace {

class HotWind : public SupplyTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr NodeId nodes = 24, owner = 0;

  void SetUp() override {
    start(files_, nodes, 40, GetParam());
    askers_.erase(askers_.begin());
    windows_ahead_ = 2;
    for (NodeId node = 0; node < nodes; ++node) wind(node).set_spans({{0, owned_by_one()}}, {});
    is_lost_ = [this](NodeId from, NodeId to, std::size_t bytes) {
      if (is_cut_(from, to, bytes)) return true;
      sent_[from] += bytes;
      return false;
    };
  }
  static job::Ownership owned_by_one() { return {Seats::in_order(nodes), {owner, owner + 1}}; }

  // Each asker wants a quarter of the bricks.
  void ask(std::uint32_t nth) {
    set_oldest(in_order(nth));
    for (const NodeId node : askers_)
      for (field::BrickIndex brick = node % 4; brick < bricks_->count(); brick += 4)
        fetch(node, {0, in_order(nth), brick});
  }
  void trace_crowd() {
    for (std::uint32_t nth = 0; nth < WindFiles::snapshots; ++nth) {
      ask(nth);
      settle();
    }
  }
  double times_sent(NodeId node) {
    return static_cast<double>(sent_[node]) / WindFiles::snapshots / WindFiles::snapshot_bytes;
  }
  // Runs until the owner's first deputy of that snapshot is about to be sent a slab.
  NodeId await_deputy(std::uint32_t nth) {
    std::optional<NodeId> deputy;
    const auto tap = world_.fabric.tap;
    world_.fabric.tap = [&](std::size_t from, std::size_t to, platform::Channel channel, Bytes& frame) {
      Message message;
      wire::Reader reader(platform::Overlay::contents_of(frame));
      if (channel == platform::Channel::wind) reader(message);
      const Ask* asked = std::get_if<Ask>(&message);
      if (asked && asked->kind == Ask::Kind::by_a_deputy && !deputy) deputy = from;
      return tap(from, to, channel, frame);
    };
    ask(nth);
    advance();
    EXPECT_TRUE(world_.run_until([&] { return deputy.has_value(); }, 1s));
    world_.fabric.tap = tap;
    return deputy.value_or(1);
  }
  void lose(NodeId node, bool is_noticed) {
    nodes_[node]->process.loop.pause();
    std::erase(askers_, node);
    std::erase_if(wanted_, [&](const Wanted& wanted) { return wanted.wind == &wind(node); });
    if (is_noticed) view_.members[node].standing = membership::Standing::absent;
    ++view_.version;
    publish_view();
  }

  const WindFiles files_{1, {1, 2, 10, 36}};
  std::map<NodeId, std::uint64_t> sent_;
  std::function<bool(NodeId, NodeId, std::size_t)> is_cut_ = [](auto...) { return false; };
};

TEST_P(HotWind, IsReadOnceAndSentByManyNodes) {
  trace_crowd();
  EXPECT_EQ(times_read(), 1);
  double all = 0;
  for (NodeId node = 0; node < nodes; ++node) all += times_sent(node);
  EXPECT_GT(all, 14);
  for (NodeId node = 0; node < nodes; ++node) EXPECT_LT(times_sent(node), 2) << node;
}

TEST_P(HotWind, IsPassedOnThoughItsAskersAreFarApart) {
  for (std::uint32_t nth = 0; nth < WindFiles::snapshots; ++nth) {
    for (const NodeId node : askers_)
      for (field::BrickIndex brick = node % 4; brick < bricks_->count(); brick += 4)
        fetch(node, {0, in_order((nth + node % 2 * 10) % WindFiles::snapshots), brick});
    settle();
  }
  EXPECT_LT(times_sent(owner), 2);
}

TEST_P(HotWind, GoesDirectlyToParticlesThatWaitForIt) {
  windows_ahead_ = 0;
  trace_crowd();
  for (const NodeId node : askers_) EXPECT_EQ(sent_[node], 0);
}

TEST_P(HotWind, GoesDirectlyToAFewAskers) {
  askers_.resize(4);
  trace_crowd();
  for (const NodeId node : askers_) EXPECT_EQ(sent_[node], 0);
}

TEST_P(HotWind, ComesFromItsOwnerAtOnceWhenADeputyIsLost) {
  lose(await_deputy(0), true);
  EXPECT_TRUE(run_for(100ms));
  trace_crowd();
  for (const NodeId node : askers_) EXPECT_EQ(wind(node).counts().source_bytes_read, 0);
}

TEST_P(HotWind, ComesFromItsOwnerWhenADeputyFallsSilent) {
  lose(await_deputy(0), false);
  EXPECT_TRUE(run_for(4s));
  trace_crowd();
  for (const NodeId node : askers_) EXPECT_EQ(wind(node).counts().source_bytes_read, 0);
}

TEST_P(HotWind, ComesFromItsOwnerWhenADeputyGetsNoSlab) {
  const NodeId deputy = await_deputy(0);
  is_cut_ = [&](NodeId, NodeId to, std::size_t bytes) { return to == deputy && bytes > 0; };
  std::erase_if(wanted_, [&](const Wanted& wanted) { return wanted.wind == &wind(deputy); });
  EXPECT_TRUE(run_for(5s));
}

TEST_P(HotWind, ComesFromAnotherReaderAtOnceWhenItsOwnerIsLost) {
  await_deputy(0);
  lose(owner, true);
  EXPECT_TRUE(run_for(200ms));
  trace_crowd();
}

TEST_P(HotWind, ComesWhenADeputyHasLostTheJob) {
  const NodeId deputy = await_deputy(0);
  std::erase_if(wanted_, [&](const Wanted& wanted) { return wanted.wind == &wind(deputy); });
  nodes_[deputy]->jobs.clear();
  EXPECT_TRUE(run_for(3s));
}

TEST_P(HotWind, IsRightThoughFramesAreLostAndReordered) {
  is_cut_ = [&](auto...) { return random_() % 8 == 0; };
  world_.conditions.network.reorder_chance = 0.2;
  trace_crowd();
}

INSTANTIATE_TEST_SUITE_P(BothWays, HotWind, testing::Bool());

}  // namespace
}  // namespace tidewright::supply
