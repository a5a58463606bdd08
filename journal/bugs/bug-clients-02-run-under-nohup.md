# clients-02: `nohup tidewright run` ends when its terminal closes

- Class: other promise
- State: fixed
- Test: `tests/system/test_coordinator.py::test_run_under_nohup_outlasts_its_terminal`
- Found by: an independent tester of the clients

**How it showed.** `run` said "interrupted", and its cluster was removed with all that it had traced.

**Cause.** It caught SIGHUP, though it had been told to ignore it.

**Fix.** An ignored SIGHUP stays ignored.

**Cost.** None.
