// What is read of files that can be cut anywhere.
#include "cluster.hpp"

namespace tidewright::supply {
namespace {

// Bricks are 2 by 4 cells and all levels, so a row has 18 of them, and with its halo 7 of the files' rows.
class PlainFiles : public SupplyTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr JobId seamed = job_id + 1;
  static constexpr field::BrickIndex in_the_middle = 2 * 18 + 9;

  void begin(NodeId nodes, std::int32_t tile_rows = 20) {
    start(files_, nodes, 32, GetParam());
    job::Job job = *job_;
    for (field::Layout& layout : job.field.files.layouts) {
      layout.slab = {WindFiles::nx, 4, WindFiles::nz};
      layout.seams = {0, 3, 0};
    }
    job.plan.bricks = {{2, 4, WindFiles::nz}, {1, 1, 1}};
    if (tile_rows > 0) job.plan.grid.tile = {WindFiles::nx, tile_rows, WindFiles::nz};
    job_ = std::make_shared<job::Job>(std::move(job));
    bricks_.emplace(job_->field, job_->plan.bricks);
    open(seamed);
  }

  long rows_read() {
    settle();
    const long all = std::lround(times_read() * WindFiles::snapshots * WindFiles::ny);
    return all - std::exchange(rows_before_, all);
  }

  void expect_each_row_once() {
    for (std::uint32_t n = 0; n < WindFiles::snapshots; ++n) {
      fetch_snapshot(in_order(n), seamed);
      EXPECT_EQ(rows_read(), WindFiles::ny);
    }
  }

 private:
  WindFiles files_{1, {}};
  long rows_before_ = 0;
};

TEST_P(PlainFiles, ALoneBrickCostsOnlyItsOwnRows) {
  begin(1);
  fetch(0, {0, in_order(0), in_the_middle - 18}, seamed);
  EXPECT_EQ(rows_read(), 7);
  fetch(0, {0, in_order(1), in_the_middle}, seamed);
  EXPECT_EQ(rows_read(), 7);
}

TEST_P(PlainFiles, RowsThatWereInDemandComeAlongWithANeighbourForAWhile) {
  begin(1);
  fetch_snapshot(in_order(1), seamed);
  EXPECT_EQ(rows_read(), WindFiles::ny);
  for (const auto& [n, rows] : {std::pair(0, 7), {2, WindFiles::ny}, {9, 7}}) {
    fetch(0, {0, in_order(n), in_the_middle}, seamed);
    EXPECT_EQ(rows_read(), rows) << n;
  }
}

TEST_P(PlainFiles, OwnersReadEachRowOnce) {
  begin(5, 8);
  expect_each_row_once();
}

TEST_P(PlainFiles, ReadersInTurnReadEachRowOnce) {
  begin(5, 0);
  expect_each_row_once();
}

INSTANTIATE_TEST_SUITE_P(BothWays, PlainFiles, testing::Bool());

}  // namespace
}  // namespace tidewright::supply
