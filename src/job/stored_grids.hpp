// A job's grids as they are stored. A long even axis keeps only its ends, or it would fill the definition.
#pragma once

#include "job/grid.hpp"

namespace tidewright::job {

constexpr std::size_t grids_max = 32;
constexpr std::int64_t axis_cells_max = 50'000;

struct StoredGrids {
  std::vector<Grid> grids;
  // For each axis of each grid: its cells if it has only its ends, or else 0. Empty if none has.
  std::vector<std::uint32_t> even_cells;

  static StoredGrids of(std::vector<Grid> grids);
  // It throws, as a schema's reader does, if they make no sense.
  std::vector<Grid> restored() &&;
};

}  // namespace tidewright::job
