// Adds a batch's steps to a job's grids. The cells of all lanes are worked out together, in vectors. Only a
// lane that is too near an edge for arithmetic is looked up among the edges themselves.
#pragma once

#include "sums/accumulator.hpp"

namespace tidewright::sums {

// What each lane adds for the step that it has just taken. All of it is finite.
struct Terms {
  const Lanes<double>&x, &y, &z;
  const Lanes<Step>& step;                     // where it now is on the job's clock
  const Lanes<double>* classes = nullptr;      // if the grid has classes: whole, and below their number
  const Lanes<double>* weights = nullptr;      // or else 1
  const Lanes<double>* air_weights = nullptr;  // if the grid has air sums
};

// For one grid and one thread. The job must outlive it.
class Binner {
 public:
  Binner(const job::Job& job, std::uint32_t grid, InstructionSet set = best_instruction_set());

  void begin(std::uint32_t member);
  // The accumulator has two streams for each of the job's grids.
  void add(LaneMask lanes, const Terms& terms, Accumulator& sums);
  bool has_cell_for(int lane, const Terms& terms) const { return look_up(lane, terms).has_value(); }

  // What binner_loops.hpp works with.

  // Cells of one width.
  struct EvenAxis {
    double from, per_width, cells;
    double turn, per_turn;  // in cells: 360 degrees of longitude, and otherwise 0
    double size_max;        // of a coordinate: beyond a turn, the line of longitudes may end
    double doubt;           // in cells: nearer an edge than this, rounding could decide

    EvenAxis(const std::vector<double>& edges, bool is_longitude);
  };
  struct Found {
    LaneMask outside, doubtful;
  };
  struct Layout {
    std::array<EvenAxis, 2> axes;
    std::span<const double> cuts;  // round the stretches of z that are tried
    double first_layer, layers, per_bin, sheet_size;
  };

 private:
  // The whole line of one coordinate, cut into stretches that each lie in one cell or in none.
  struct Line {
    std::vector<double> cuts;         // from minus infinity to infinity
    std::vector<std::int32_t> cells;  // by stretch; -1 for none

    Line(const std::vector<double>& edges, bool is_longitude);
    std::int32_t stretch_of(double x) const;
  };

  Found find_cells(const Terms& terms, Lanes<Cell>& cells) const;
  void try_layer_of(double z);
  std::optional<Cell> look_up(int lane, const Terms& terms) const;

  const InstructionSet set_;
  const job::Grid& grid_;
  const std::uint32_t index_;
  const Cells cells_;
  const std::array<Line, 3> lines_;
  const std::array<EvenAxis, 2> axes_;
  const Cell sheet_size_;
  Cell member_first_ = 0;
  // The stretches of z in which lanes have been since begin(). A brick spans few, so each is tried in turn.
  std::int32_t first_layer_ = 0, end_layer_ = 0;
};

}  // namespace tidewright::sums
