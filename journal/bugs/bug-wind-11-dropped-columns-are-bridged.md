# wind-11: dropped columns are bridged

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_columns_that_were_dropped`, `test_rows_that_were_dropped_from_a_mesh`
- Found by: an independent test (wind)

**How it showed.** After `where(drop=True)`, a particle crossed 400 km of land.

**Cause.** Only a gap of 20 degrees on a sphere counted.

**Fix.** One or two wide cells in an even spacing are refused, on axes and on meshes. Stretched and nested grids have no such place, and on an axis that is uneven throughout only an isolated jump counts (wind-40). A mesh leaves out such a cell if it is ten times as wide, so that regions on both sides of a fold stay legal.

**Cost.** Such a grid needs the new key `uneven_axes = true`. A lone last column beyond a jump still passes for a wide cell.
