# files-18: a run without a start begins late if the first file in braces is missing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_run_that_begins_with_the_data_needs_the_first_file`
- Found by: a developer, trying to break the fix of files-05; also an independent tester of the clients

**How it showed.** With `{jan,feb,mar}.nc`, no `[time] start` and January's file lost, the run began in February, and was done.

**Cause.** A missing name was held to be harmless if the steps of time left no hole for it. But a run without a start begins with the data.

**Fix.** Braces are expanded in their order. Such a run is refused if a name that may hold the wind is missing before all that are there, or after them if it goes backward.

**Cost.** Without a start, braces that offer a series in two places, of which the first is missing, are refused too: that cannot be told from a lost beginning. Give the start.
