# nineteenth-01: a move takes the opening of FILE.before, and the original refuses its own folders

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_nor_does_a_move_without_data_take_such_a_backups_opening`
- Found by: an independent test (nineteenth)

**How it showed.** A back-up from before the last move was opened with `FILE.before`, the file that it was taken with. The original's next `move` of `FILE` exited 0. Then all its nodes exited 2: their own folders were "not in the back-up", and the message advised empty ones. `move --data` exited 2 likewise (P186, P253). No results are lost unless that advice is taken. Before the fix of [sixteenth-03](bug-sixteenth-03-a-move-overwrites-the-file-of-the-running-cluster.md) the original ran on.

**Cause.** `successor_of` (src/deploy/move.cpp) takes `FILE.before` for the successor of `FILE` if its number is higher, even if it has another opening. `move_cluster` then gives `FILE` that opening, and that cluster's deletions in place of its own.

**Fix.** `FILE.before` is the successor of `FILE` only if it has the same opening.
