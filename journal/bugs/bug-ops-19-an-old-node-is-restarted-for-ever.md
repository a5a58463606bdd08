# ops-19: a node with the old cluster file exited 1 if its folder was in use

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_node_with_the_old_file_ends_whatever_became_of_its_folder`
- Found by: an independent test (ops)

**How it showed.** systemd would start it again every second, and its message did not mention the move.

**Cause.** It took the lock before it looked for the mark.

**Fix.** It looks first, and exits 2.

**Cost.** None.
