# wind-27: a C-grid's u and v may lie at different depths

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-27-c-grid-u-and-v-at-different-depths.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** One level is selected from NEMO's U file and another from its V file, as `isel(depthu=0)` and `isel(depthv=2)` do. Each file says its depth in a scalar coordinate:
5 m and 500 m. They are traced together. On an A-grid, or if the dimension of length 1 is kept, that is refused.

Promises: P93, P317. (docs/levels.md: "u and v must have the same levels".)

**Cause.** src/dataset/mesh/describe.cpp, place_on_faces() compares only axes, and not `lone_level` as cf/grid.cpp, check_same_grid() does.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
