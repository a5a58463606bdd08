// A tripolar fold in a region that was cut from the globe, and has no seam. Only a part of an edge may lie
// along it, since the columns that faced the rest are gone.
#pragma once

#include "dataset/mesh/sheet.hpp"

namespace tidewright::dataset {

struct CutFold {
  // What brings it to the last row, in this order.
  bool swaps_axes = false, reverses_rows = false;
  std::size_t rows = 0;  // that are kept

  bool is_open = false;
  field::ClosedFold halves;   // how they face each other. An open one has only a column_sum
  bool is_in_pieces = false;  // other columns face each other with another sum
};

std::optional<CutFold> find_cut_fold(const Sheet& sheet);

}  // namespace tidewright::dataset
