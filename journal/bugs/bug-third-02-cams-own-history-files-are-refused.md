# third-02: CAM's history files with a first empty mean, or with an instantaneous scalar, are refused

- Class: other promise
- State: fixed in part: not for what gives the levels, the ground, altitudes or omega
- Test: `tests/system/test_declared_meanings.py`, `test_an_instantaneous_temperature_keeps_its_times_beside_a_mean_wind`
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

**Fix in 0.14.0.** The air's temperature and density are read with the lag too. A surface pressure, and a temperature that gives altitudes or omega, are still refused. See [the design](../declared-meanings.md).
