# user-11: a count alone is refused on curvilinear grids

- Class: other promise
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_count_alone_fills_a_mesh_evenly_and_no_seed_is_redrawn_off_it`
- Found by: an independent test (user)

**How it showed.** On a turned grid, a job was refused for a `region` that nobody gave.

**Cause.** The default is the box round the grid, which was judged as if it had been given.

**Fix.** Seeds are drawn in that box until they fall in a cell.

**Cost.** A grid that fills under 2% of its box still needs a `region`, and says so.
