# cloud-03: an outage drops a GRIB file with another level

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_each_request_fails_in_turn`
- Found by: an independent test (cloud)

**How it showed.** After three seconds of 500s, the job lacked the file with `100u`.

**Cause.** `join_levels` gave "nothing to join" for any error.

**Fix.** It returns the error. [The description now fails](../unknown-is-not-absent.md) after any error that nobody allowed for.

**Cost.** None.
