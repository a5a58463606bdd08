// A slab that has been read is not read again when it gets another reader.
#include "cluster.hpp"

namespace tidewright::supply {
namespace {

class MovedReaders : public SupplyTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr NodeId nodes = 6;

  MovedReaders() { start(files_, nodes, 32, GetParam()); }

  void move_to(job::NodeSpan span) {
    for (NodeId node = 0; node < nodes; ++node)
      wind(node).set_spans({{0, {Seats::in_order(nodes), span}}}, {});
  }
  // By a node that has none of their bricks.
  void fetch_at(NodeId node, std::uint32_t first, std::uint32_t end) {
    askers_ = {node};
    for (std::uint32_t n = first; n < end; ++n) fetch_snapshot(in_order(n));
    settle();
  }
  double snapshots_read() const { return times_read() * WindFiles::snapshots; }

 private:
  WindFiles files_{1, {1, 1, 8, 12}};
};

TEST_P(MovedReaders, AMemberThatMovesTwiceIsStillReadOnce) {
  move_to({0, 2});
  fetch_at(0, 0, 4);
  move_to({2, 4});
  fetch_at(1, 2, 6);
  world_.run_for(2s);
  move_to({4, 6});
  fetch_at(2, 0, 8);
  EXPECT_NEAR(snapshots_read(), 8, 1e-6);
}

TEST_P(MovedReaders, ANodeThatWasSlowGetsWhatItsHeirsHaveRead) {
  for (const auto& [asker, standing] :
       {std::pair(0, membership::Standing::slow), {1, membership::Standing::present}}) {
    view_.members[5].standing = standing;
    ++view_.version;
    publish_view();
    fetch_at(asker, 0, 4);
  }
  EXPECT_NEAR(snapshots_read(), 4, 1e-6);
}

TEST_P(MovedReaders, AFormerReaderThatIsCutOffCostsOnlyTime) {
  move_to({0, 2});
  fetch_at(0, 0, 4);
  move_to({2, 4});
  is_lost_ = [](NodeId from, NodeId to, std::size_t) { return from < 2 || to < 2; };
  fetch_at(5, 0, 4);
  EXPECT_NEAR(snapshots_read(), 8, 1e-6);
}

INSTANTIATE_TEST_SUITE_P(BothWays, MovedReaders, testing::Bool());

}  // namespace
}  // namespace tidewright::supply
