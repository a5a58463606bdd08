# ocean-25: a seam along y that lacks its last cells is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_a_seam_along_y_that_lacks_its_last_cells`
- Found by: a developer, following a lead of the review of meshes

**How it showed.** A ring that goes round along y, with winds along the grid, was refused unless its file repeated the first row.

**Cause.** ocean-09 could close such a seam only by turning the mesh, which winds along the grid forbid.

**Fix.** The first row is added after the last, on A-grids and C-grids, as a row is added across an open fold. A grid that covers much of the globe is still refused unless it says which dimension is x, since a transposed ocean looks the same.

**Cost.** The stored mesh has one more member.
