# files-52: a file is refused if its own time is rounded past its `valid_time`

- Class: other promise
- State: fixed
- Test: `tests/system/test_files_misread.py::test_the_winds_own_time_may_be_rounded_beyond_its_valid_time`
- Found by: a developer, following a lead of an independent tester of clients-32

**How it showed.** Each file had an exact `valid_time` that nothing named, and the same time as `t`, in single-precision days since the year 1. Rounding had made `t` half an hour later. It was refused, as if the `valid_time` were another variable's.

**Cause.** The fix of clients-32 allowed 300 s for rounding. Such a float has steps of 90 minutes.

**Fix.** Half a step of the float is allowed, if that is more.

**Cost.** A stray `valid_time` within that half step is taken for the wind's. Nothing is added for a `valid_time` that is itself so coarse, since it would date the wind wrongly.
