# science-27: a short run on dated files is refused as no whole number of steps

- Class: other promise
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_a_short_run_on_dated_files_has_whole_steps`
- Found by: the work on 0.5.0; it was not recorded whether by a developer or a review

**How it showed.** `runtime = 0.1` with `step = 0.01` was refused as 9.999990463 steps. So was the same run with an `end`.

**Cause.** The length was the difference of two times since 1970, which doubles hold only to a quarter of a microsecond.

**Fix.** That rounding is allowed for, up to a hundredth of a step.

**Cost.** None.
