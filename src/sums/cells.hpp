// One number for each cell of all of a job's grids: by grid, member, time bin, kind of sum, class, z, y, x.
#pragma once

#include "job/job.hpp"

namespace tidewright::sums {

using Cell = std::uint64_t;

// All that one member adds to one grid in one time bin. Bins are counted in the order traced.
struct Sheet {
  std::uint32_t grid = 0, member = 0, bin = 0;
};

struct CellRange {
  Cell first = 0, end = 0;

  bool contains(Cell cell) const { return cell >= first && cell < end; }
};

// It refers to the job, which must outlive it.
class Cells {
 public:
  explicit Cells(const job::Job& job) : job_(job) {
    for (std::uint32_t grid = 0; grid < job.grids.size(); ++grid)
      firsts_.push_back(firsts_.back() + sheet_size(grid) * bins(grid) * job.field.members);
  }

  std::uint32_t bins(std::uint32_t grid) const {
    return divide_up(job_.timeline.steps, job_.grids[grid].every);
  }
  // Grid::cells() of plain sums come first, and then as many air sums if the grid has them.
  CellRange range_of(Sheet sheet) const {
    const std::uint64_t size = sheet_size(sheet.grid);
    const Cell first =
        firsts_[sheet.grid] + (std::uint64_t{sheet.member} * bins(sheet.grid) + sheet.bin) * size;
    return {first, first + size};
  }
  // For a cell before the end.
  Sheet sheet_of(Cell cell) const {
    const auto grid =
        static_cast<std::uint32_t>(std::ranges::upper_bound(firsts_, cell) - firsts_.begin() - 1);
    const std::uint64_t nth = (cell - firsts_[grid]) / sheet_size(grid);
    return {grid, static_cast<std::uint32_t>(nth / bins(grid)), static_cast<std::uint32_t>(nth % bins(grid))};
  }
  Cell end() const { return firsts_.back(); }

 private:
  std::uint64_t sheet_size(std::uint32_t grid) const {
    return job_.grids[grid].cells() * (job_.grids[grid].air_sum == job::Grid::AirSum::none ? 1 : 2);
  }

  const job::Job& job_;
  std::vector<Cell> firsts_{0};  // by grid
};

}  // namespace tidewright::sums
