# files-32: sound braces are refused for a variable that is absent, if a later day is too

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_a_run_that_begins_with_the_data_needs_the_first_file`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** `{omega,u,v}_{0,1,2,3,4}.nc`, with no omega, no day 4 and no start, was refused for `omega_0.nc`. 0.5.0 traced it.

**Cause.** That name comes first, and any missing pair of `u` and `v` was held against it.

**Fix.** Only the name of `u` in such a pair is judged. So the names before the first file of `u` count as first, unless they are like those of another variable's files.

**Cost.** None.
