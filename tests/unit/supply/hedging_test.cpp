// Late requests that hold up particles go to a second reader too, within a budget.
#include "cluster.hpp"

namespace tidewright::supply {
namespace {

class Hedging : public SupplyTest {
 protected:
  // Node 0 alone asks, and learns how long an answer takes.
  void warm_up(const WindFiles& files) {
    start(files, 4, 40);
    askers_ = {0};
    for (std::uint32_t snapshot = 0; snapshot + 4 < WindFiles::snapshots; ++snapshot) {
      fetch_snapshot(snapshot);
      settle();
    }
  }
  // Of one snapshot's bricks, how many are not here after that time. Those that are must be right.
  std::size_t missing_after(platform::Duration time, std::uint32_t snapshot, bool are_awaited) {
    fetch_snapshot(snapshot);
    advance();
    for (const Wanted& wanted : wanted_)
      if (are_awaited) wanted.lease->note_awaited();
    run_for(time);
    return wanted_.size();
  }
  std::uint64_t bytes_read() {
    std::uint64_t bytes = 0;
    for (NodeId node = 0; node < 4; ++node) bytes += wind(node).counts().source_bytes_read;
    return bytes;
  }
  static constexpr std::uint32_t next = WindFiles::snapshots - 4;
};

TEST_F(Hedging, AnAwaitedBrickDoesNotWaitForALateReader) {
  const WindFiles files(1, {});
  warm_up(files);
  nodes_[3]->process.loop.pause();
  EXPECT_EQ(missing_after(300ms, next, true), 0);
  nodes_[3]->process.loop.resume();  // its answers are now spare
  EXPECT_EQ(missing_after(300ms, next + 1, true), 0);
}

TEST_F(Hedging, WindThatIsOnlyReadAheadWaits) {
  const WindFiles files(1, {});
  warm_up(files);
  nodes_[3]->process.loop.pause();
  EXPECT_GT(missing_after(300ms, next, false), 0);
}

TEST_F(Hedging, AStoreThatTurnsSlowForAllIsHardlyAskedMore) {
  const WindFiles files(1, {});
  warm_up(files);
  const std::uint64_t before = bytes_read();
  world_.conditions.background_latency = 1s;
  for (std::uint32_t snapshot = next; snapshot < WindFiles::snapshots; ++snapshot)
    ASSERT_EQ(missing_after(60s, snapshot, true), 0);
  world_.run_for(10s);
  const double once = static_cast<double>(before) / next * WindFiles::snapshots;
  EXPECT_LT(static_cast<double>(bytes_read()), 1.06 * once);
}

}  // namespace
}  // namespace tidewright::supply
