// Where a mesh meets itself: at a periodic seam, and along a tripolar fold.
#pragma once

#include "dataset/mesh/sheet.hpp"

namespace tidewright::dataset {

// Says whether the last column meets the first, and drops the columns that repeat others.
bool trim_seam(Sheet& sheet);
struct Rows {
  std::size_t first, count;
};
// Nothing unless the last row meets the first. Otherwise, the rows that go round once.
std::optional<Rows> find_seam_along_y(const Sheet& sheet);
void keep_rows(Sheet& sheet, Rows rows);
// It goes round along y, and has a fold or, if that will do, covers much of the globe. Models lay such grids
// out along x.
bool is_an_ocean_along_y(const Sheet& sheet, bool needs_fold);
// As its source says: adds the row across an open fold or seam, and makes edges that meet do so exactly.
void join_edges(Sheet& sheet, bool is_periodic);
void swap_axes(Sheet& sheet);
void reverse_rows(Sheet& sheet);

// The rest are for a periodic sheet.

enum class Fold { none, closed, open };  // it is open if the rows stop short of it
Fold fold_at_first_row(const Sheet& sheet);
// At the last row. Drops rows that are missing, or whose cells only repeat those across the fold.
Fold trim_fold(Sheet& sheet);
// For an open one: MeshSource::fold, unless the two halves of the last row do not match.
std::optional<std::int32_t> find_fold(const Sheet& sheet, std::size_t rows_back = 0);

}  // namespace tidewright::dataset
