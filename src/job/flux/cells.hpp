// The cells of a flux map along one axis, in an order that does not depend on how its file is laid out.
#pragma once

#include "dataset/cf/variable.hpp"
#include "job/release.hpp"

namespace tidewright::job::flux {

// The part of a cell that lies within the release's region. A cell astride the region's seam has two.
struct Cell {
  std::uint64_t index = 0;  // in the file
  Span degrees{};
  double size = 0;   // in radians of longitude, or as a difference of the latitudes' sines
  double share = 1;  // of the whole cell's size

  bool operator==(const Cell&) const = default;
};

struct Axis {
  std::size_t dimension = 0;  // among the variable's
  std::vector<Cell> cells;    // from west to east, or from south to north
  bool is_cut = false;        // some lie beyond the region

  bool operator==(const Axis&) const = default;
};

// `role` is x or y.
double size_of(Span degrees, dataset::cf::Role role);  // as a Cell has it
Result<Axis> read_axis(const dataset::cf::Variable& variable, dataset::cf::Role role, Span region);

}  // namespace tidewright::job::flux
