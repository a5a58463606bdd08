# ocean-17: three sound jobs on meshes are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_seeds_at_the_outermost_points`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** Seeds at a mesh's own edge points were outside the grid. A scalar with no levels was refused beside currents with one. A global
C-grid of 72 columns was called tripolar.

**Cause.** Points move by up to 4 mm as they are rounded, which the edge did not allow for. A scalar counted as having no levels only if the wind had
many. A coarse ring of points is near itself, as a fold is.

**Fix.** The edge allows for the rounding. A scalar with one level is at any. A last row that is nearest to the points that come next in it is a ring.
The other two tests are `test_a_scalar_with_no_levels_beside_currents_with_one` and `test_a_coarse_global_c_grid_is_not_tripolar`.

**Cost.** None.
