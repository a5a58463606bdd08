# files-25: a wrong clock is blamed on the AWS keys

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_a_denial_is_put_down_to_the_clock_if_that_is_wrong`
- Found by: a developer, following a lead of the review of threads and clocks

**How it showed.** S3 refuses a signature that is dated over 15 minutes from its own time. The reason given was "check this machine's AWS keys".

**Cause.** Every 403 had that advice.

**Fix.** If the answer's date is 15 minutes or more from ours, the reason says so.

**Cost.** None.
