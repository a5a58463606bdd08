// Who decodes files that have a whole level to a chunk.
#include <gtest/gtest.h>

#include "job/bricks.hpp"
#include "supply/readers.hpp"
#include "wind_files.hpp"

namespace tidewright::supply {
namespace {

// The most levels that one node reads of a snapshot's wind.
std::size_t most_read(job::Job job, std::int32_t rows, std::int32_t levels, std::uint32_t nodes) {
  job.field.axes[0].points.resize(2 * rows);
  job.field.axes[1].points.resize(rows);
  job.field.axes[2].points.resize(levels);
  for (field::Layout& layout : job.field.files.layouts) layout.slab = {2 * rows, rows, 1};
  job.plan.grid = job::grid_of(job, {nodes, nodes});
  membership::View view;
  view.members.resize(nodes, {.standing = membership::Standing::present});
  std::vector<std::size_t> read(nodes);
  for (field::SlabKey key; key.variable < 3; ++key.variable)
    for (key.slab = 0; key.slab < field::Slabs(job.field, key).count(); ++key.slab)
      ++read.at(Readers(job).of(key, view, {}));
  return std::ranges::max(read);
}

TEST(WholeLevels, NoNodeDecodesFarMoreThanItsShare) {
  const WindFiles files(1, {1, 1, 19, 36});
  const job::SharedJob job = files.job();
  for (const std::int32_t rows : {181, 361, 721})
    for (const std::int32_t levels : {12, 24, 37, 137})
      for (const std::uint32_t nodes : {2, 3, 4, 8, 12, 32})
        EXPECT_LE(static_cast<double>(most_read(*job, rows, levels, nodes)), 1.5 * 3 * levels / nodes + 1)
            << rows << " rows, " << levels << " levels, " << nodes << " nodes";
}

}  // namespace
}  // namespace tidewright::supply
