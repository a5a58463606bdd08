# ops-15: `down` through a link to a moved folder left the cluster running

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_down_follows_a_link_to_a_folder_that_was_moved`
- Found by: an independent test (ops)

**How it showed.** It exited 2, and asked for the very path that it had been given.

**Cause.** Processes are found by the resolved path, and a link to nothing was not resolved.

**Fix.** Such links are followed first.

**Cost.** None.
