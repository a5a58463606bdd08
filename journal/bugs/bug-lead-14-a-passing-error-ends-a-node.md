# lead-14: a passing error in reading the cluster file ended a node for good

- Class: crash
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_an_error_that_may_pass_in_reading_the_cluster_file_is_not_bad_input`
- Found by: an independent test (lead)

**How it showed.** One EIO, ESTALE or ENFILE gave exit 2, after which nothing starts a node again.

**Cause.** Every error was called bad input.

**Fix.** Only errors of the path or of permission are. The others exit 1.

**Cost.** None.
