#include "job/stored_grids.hpp"

#include <algorithm>

#include "base/schema.hpp"

namespace tidewright::job {

StoredGrids StoredGrids::of(std::vector<Grid> grids) {
  constexpr std::uint64_t listed_cells_max = 2048;
  std::vector<std::uint32_t> even_cells;
  for (std::size_t axis = 0; axis < 3 * grids.size(); ++axis) {
    std::vector<double>& edges = grids[axis / 3].edges[axis % 3];
    if (edges.size() <= listed_cells_max + 1 || edges.size() > axis_cells_max + 1) continue;
    const auto cells = static_cast<std::uint32_t>(edges.size() - 1);
    const std::vector<double> even = Grid::even_edges(edges.front(), edges.back(), cells);
    if (!std::ranges::equal(std::as_bytes(std::span(edges)), std::as_bytes(std::span(even)))) continue;
    even_cells.resize(3 * grids.size());
    even_cells[axis] = cells;
    edges = {even.front(), even.back()};
  }
  return {std::move(grids), std::move(even_cells)};
}

std::vector<Grid> StoredGrids::restored() && {
  using schema::detail::demand;
  demand(even_cells.empty() || (grids.size() <= grids_max && even_cells.size() == 3 * grids.size()));
  for (std::size_t axis = 0; axis < even_cells.size(); ++axis) {
    if (even_cells[axis] == 0) continue;
    std::vector<double>& edges = grids[axis / 3].edges[axis % 3];
    demand(edges.size() == 2 && even_cells[axis] <= axis_cells_max);
    edges = Grid::even_edges(edges[0], edges[1], even_cells[axis]);
  }
  return std::move(grids);
}

}  // namespace tidewright::job
