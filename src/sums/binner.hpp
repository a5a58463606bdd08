// Adds a batch's steps to one grid. A particle stays in a cell for many steps, so each lane keeps a sum
// of its own, and only when the lane changes cell is that added to the table.
#pragma once

#include "field/kernels/kernels.hpp"
#include "sums/table.hpp"

namespace tidewright::sums {

using field::LaneMask, field::Lanes;

// What each lane adds for the step that it has just taken. All of it is finite.
struct Terms {
  const Lanes<double>&x, &y, &z;
  const Lanes<Step>& step;                        // where it now is on the job's clock
  const Lanes<std::uint32_t>* classes = nullptr;  // if the grid has classes, each below their number
  const Lanes<double>* weights = nullptr;         // or else 1
  const Lanes<double>* air_weights = nullptr;     // if the grid has air sums
};

// For one thread. The job and the table must outlive it.
class Binner {
 public:
  Binner(const job::Job& job, std::uint32_t grid, Table& table);

  // Forgets what was not flushed.
  void begin(std::uint32_t member);
  void add(LaneMask lanes, const Terms& terms);
  void flush();  // into the table

 private:
  static constexpr Cell outside = ~Cell{0};

  // The whole line of one coordinate, cut into stretches that each lie in one cell or in none.
  struct Line {
    std::vector<double> cuts;         // from minus infinity to infinity
    std::vector<std::int32_t> cells;  // by stretch; -1 for none
    double per_width = 0;             // of the mean stretch: a guess, which is right if they are even

    Line(const std::vector<double>& edges, bool is_longitude);
    std::int32_t stretch_of(double x) const;
  };

  // A Sum for each lane, laid out for vectors.
  struct LaneSums {
    Lanes<std::int64_t> top{};
    std::array<Lanes<std::int64_t>, Sum::places> digits{};

    Sum at(int lane) const { return {top[lane], {digits[0][lane], digits[1][lane], digits[2][lane]}}; }
    void set(int lane, const Sum& sum);
    void add(LaneMask lanes, const Lanes<double>& terms);
  };

  void flush(int lane);
  void move(int lane, const Terms& terms);

  const job::Grid& grid_;
  const std::uint32_t index_;
  const Cells cells_;
  const std::array<Line, 3> lines_;
  Table& table_;
  std::uint32_t member_ = 0;

  // Each lane's cell: its limits, and what the lane has added since it came there.
  alignas(64) field::Vecs low_{}, high_{};
  Lanes<Step> bin_begin_{};
  Lanes<std::uint32_t> class_{};
  Lanes<std::int64_t> ones_{};
  std::array<Lanes<std::int32_t>, 3> place_{};
  Lanes<Cell> sheet_{}, cell_{};
  LaneSums sums_, air_sums_;
};

}  // namespace tidewright::sums
