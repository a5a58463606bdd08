# pages-08: WRF's winds blow backward on a reversed grid, if the file has lost COSALPHA

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py::test_wrfs_grid_that_was_turned_round_and_has_lost_its_angle`
- Found by: a check of the documents against the program

**How it showed.** `on-trust.md` said that a grid whose rows and columns are both reversed cannot be noticed without the model's angle. But WRF's files name their map. In one with `MAP_PROJ` and `STAND_LON`, and no `COSALPHA`, an eastward wind of 3 m/s carried a particle 3.3° west, with exit 0.

**Cause.** The fix of [wind-12](bug-wind-12-a-reversed-grid-blows-backward-despite-its-angle.md) heard only the angle.

**Fix.** On WRF's Lambert, polar and Mercator maps, x points eastward wherever the longitude is within 90° of `STAND_LON`. Without an angle, the job is refused if x runs west at every sampled point within 80° of it. A rotated grid may run any way, and is not judged.

**Cost.** `submit` reads the header of such a file once more.
