# third-02: CAM's history files with a first empty mean, or with an instantaneous scalar, are refused

- Class: other promise
- State: fixed in part: not for a temperature or surface pressure that gives the levels
- Test: `tests/system/test_harmless_signs.py`; `test_faint_signs.py::test_an_instantaneous_scalar_keeps_its_times_beside_a_mean_wind`, `test_so_it_does_in_zarr`, and `test_so_does_a_temperature`, which is expected to fail
- Found by: an independent test (third)

**How it showed.** CAM's history of means begins with a record for step 0, whose bounds are both 0. Once the others are centred, the series is refused for a gap.
A file with a mean wind and an instantaneous scalar is refused for a missing file. 0.11.0 read both.

Promises: P318, P52.

**Cause.** src/dataset/cf/times.cpp, centre_means(), leaves 0, 12, 36 ... hours, and Series::check() takes 12 hours for the step. It also moves each
variable by itself.

**Fix.** An empty first mean no longer sets the step. A scalar whose times are all the same span from the wind's keeps that lag, and a physics reads it so much earlier on the field's one axis of time.
Levels are worked out within the wind's snapshots, so what gives them can have no lag. That is still refused, with `time_coordinate` as the remedy.
A large Zarr store is pinned only around the run, so with a lag it is pinned again, for a run that is longer by that lag.

**Cost.** Such a scalar is read one particle at a time, and the run must lie within its times too. `snapshot_time()` gives the wind's.
