# final-02: a move overwrites the file of a running back-up

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_that_is_opened_with_the_file_before_is_not_its_clusters_successor`
- Found by: an independent test (final)

**How it showed.** A back-up was opened with a wrong address, and again from `FILE.before`, which thereby became the cluster's file. While that cluster ran, a `move` of `FILE` exited 0, where docs/moving.md promises 1, and overwrote `FILE.before`. No file in that folder reached the cluster any more, and a node that restarted exited 2. The data folders are not touched.
This is [sixteenth-03](bug-sixteenth-03-a-move-overwrites-the-file-of-the-running-cluster.md) again, for back-ups. Before the fix of [nineteenth-01](bug-nineteenth-01-a-move-takes-the-opening-of-the-file-before.md) that move exited 1.

**Cause.** `successor_of` (src/deploy/move.cpp) passes over a `FILE.before` with another opening, so nothing checks that its cluster is stopped. `move_cluster` then writes over it, though it may be that cluster's only file.

**Fix.** A move exits 1 while the cluster of such a `FILE.before` is running. If it is stopped, its file is still overwritten.
