# python-81: a column of release times is ignored if its name is not quite `time`

- Class: wrong answer
- State: fixed: without times of release, an unused column whose values are times is refused. See [the decision](../steps-modules-and-seeds.md); the rest is as of 0.8.0
- Test: `tests/system/test_seed_tables.py::test_unused_times_are_refused_and_either_printed_line_settles_it`
- Found by: an independent tester of the fix of python-76

**How it showed.** Seeds had a column `time [UTC]`, `% time` or `time;`. It was ignored, and every seed left at the start.

**Cause.** Columns of unknown names are ignored, since a table may hold anything else.

**Fix.** python-76 refuses a list of marks around a known name, which testers outran three times. It already refuses spare columns such as `z'`. To refuse any unused column of dates was not tried, and would refuse sound tables.

**Cost.** Name the column `time`.
