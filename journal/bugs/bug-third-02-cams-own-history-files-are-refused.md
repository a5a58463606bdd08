# third-02: CAM's history files with a first empty mean, or with an instantaneous scalar, are refused

- Class: other promise
- State: fixed in part: not in Zarr, nor for a temperature or surface pressure that gives the levels
- Test: `tests/system/test_harmless_signs.py`; `test_faint_signs.py::test_an_instantaneous_scalar_keeps_its_times_beside_a_mean_wind`, and the one after it, which is expected to fail
- Found by: an independent test (third)

**How it showed.** CAM's history of means begins with a record for step 0, whose bounds are both 0. Once the others are centred, the series is refused for a gap.
A file with a mean wind and an instantaneous scalar is refused for a missing file. 0.11.0 read both.

Promises: P318, P52.

**Cause.** src/dataset/cf/times.cpp, centre_means(), leaves 0, 12, 36 ... hours, and Series::check() takes 12 hours for the step. It also moves each
variable by itself.

**Fix.** An empty first mean no longer sets the step. A scalar whose times are all the same span from the wind's keeps that lag, and a physics reads it so much earlier on the field's one axis of time.
Levels are worked out within the wind's snapshots, so what gives them can have no lag. A large Zarr store is pinned only at each array's own times. Those two are still refused, with `time_coordinate` as the remedy.

**Cost.** Such a scalar is read one particle at a time, and the run must lie within its times too. `snapshot_time()` gives the wind's.
