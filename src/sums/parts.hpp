// How a member's cells are shared among its sum shards, and where they lie in those shards' chunks.
#pragma once

#include "sums/cells.hpp"

namespace tidewright::sums {

constexpr std::uint64_t mixed(std::uint64_t z) {  // as in SplitMix64
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return z ^ (z >> 31);
}

// Neighbours stay together, which keeps their numbers short, and a plume is still spread over all parts.
constexpr Cell cells_together = 64;
inline std::uint32_t part_of(Cell cell, std::uint32_t parts) {
  return (mixed(cell / cells_together) >> 32) * parts >> 32;
}

// A chunk has a few slices for each grid, which its time bins take in turn. So a sheet is in the same slice
// of every leg.
class SliceIndex {
 public:
  explicit SliceIndex(const job::Job& job) {
    constexpr std::uint32_t slices_per_grid_max = 64;
    for (const job::Grid& grid : job.grids)
      firsts_.push_back(firsts_.back() + std::min(job.plan.leg_steps / grid.every + 2, slices_per_grid_max));
  }

  std::uint32_t count() const { return firsts_.back(); }
  std::uint32_t of(Sheet sheet) const {
    return firsts_[sheet.grid] + sheet.bin % (firsts_[sheet.grid + 1] - firsts_[sheet.grid]);
  }

 private:
  std::vector<std::uint32_t> firsts_{0};
};

}  // namespace tidewright::sums
