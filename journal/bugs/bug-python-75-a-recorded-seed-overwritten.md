# python-75: `outside="drop"` overwrites a recorded variable named `seed`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace.py::test_the_rows_that_were_kept_leave_a_recorded_seed_alone`
- Found by: an independent tester of the clients

**How it showed.** A physics with the keyword `seed` was traced with `outside="drop"`. The result's `seed` held the numbers of the rows, and the recorded values were gone.

**Cause.** `tw.trace` added its coordinate without looking whether the name was taken.

**Fix.** The recorded variable becomes `recorded_seed`, as with other names that are taken.

**Cost.** None.
