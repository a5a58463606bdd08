# ocean-15: a gap in a C-grid's longitudes is one vast cell

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_a_gap_in_the_longitudes_is_no_cell`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** With files that had 0-100 and 250-359 E, a particle was traced to 179 E.

**Cause.** Gaps were looked for only along the axes of a rectilinear grid.

**Fix.** On any mesh, a cell with a side of over 20° that is ten times the next in line is no cell. So a particle leaves the domain there, and jobs
that never reach the gap still run.

**Cost.** None.
