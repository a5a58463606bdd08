# ops-10: `move --data` on mount points left a cluster that no file could start

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_mount_point_is_refused_before_any_folder_is_marked`
- Found by: an independent test (ops)

**How it showed.** It marked every folder, failed to rename the first, and never wrote the new file.

**Cause.** It marked before it knew that it could rename.

**Fix.** The survey checks that every folder, and the cluster file's, can be written, and that those to be emptied share a mount with the rest. New folders are made only after all checks.

**Cost.** None: such a move never worked.
