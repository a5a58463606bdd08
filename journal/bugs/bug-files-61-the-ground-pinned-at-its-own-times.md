# files-61: a job fails if its surface pressure is in a large store with more times than the wind

- Class: other promise
- State: fixed
- Test: `tests/system/test_levels.py::test_a_large_store_of_surface_pressure_is_pinned_at_the_times_of_the_wind`
- Found by: an independent tester of the clients and readers

**How it showed.** With six-hourly winds and half a year of hourly `sp`, a run from 09:00 ended with "lies outside the times of the run".

**Cause.** Each array was pinned from its own last snapshot before the run, 08:00. But the surface pressure is read at the wind's, 06:00.

**Fix.** If it has times that the wind lacks, the stores are pinned again, over the wind's snapshots around the run.

**Cost.** `submit` looks at such a job's stores twice.
