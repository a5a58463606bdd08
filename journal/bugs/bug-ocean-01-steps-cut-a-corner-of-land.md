# ocean-01: steps on a C-grid cut across a corner of land

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_coasts.py::test_random_coasts`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** In an eddy with no divergence and steps of a fifth of a cell, 13 to 40 of 10,000 particles ended inside an island, and stayed there
as `reached_end`.

**Cause.** Each probe, and the step's end, was put in whatever cell its index fell in. A step that passed two open faces could reach the land
diagonally beyond them.

**Fix.** The way from the start to each probe and to the end is walked one face at a time. A face with no flux in the snapshots round the step holds
that coordinate a billionth of a cell inside it, and the rest of the way runs along it. The kernels and the definition share that walk
(`field/grids/c_cell.hpp`). Where cells overlap, the end is looked up, and drawn into its cell until it is found at sea. `test_random_caves` judges
every step in three dimensions by numpy alone.

**Cost.** Bits change for particles whose step met a closed face. On a busy machine, a run whose steps rarely change cell took the same time, and one
with steps of a quarter of a cell about a fifth more.

**Review.** An independent review tried random coasts and thin walls in two and three dimensions, with steps of up to eight cells, and no particle
went ashore.
