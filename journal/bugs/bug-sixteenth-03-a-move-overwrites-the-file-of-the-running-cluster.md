# sixteenth-03: a move overwrites the file of the running cluster

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_move_heeds_the_file_before_if_that_has_been_moved_since`
- Found by: an independent test (sixteenth)

**How it showed.** A move without `--data` was given a wrong address, and was made again from `FILE.before`, which thereby became the cluster's file. While the cluster ran, a `move` of `FILE` exited 0, where docs/moving.md promises 1, and overwrote `FILE.before`. No file in that folder reached the cluster any more.
Once the nodes had been stopped, they all exited 2 with the new file, and said to "use the file that `tidewright move` wrote last", which it was. Before the fix of [suspect-04](bug-suspect-04-a-move-from-the-file-before.md) they took it. No results are lost.

**Cause.** `successor_of` (src/deploy/move.cpp) looks for a later file only under shorter names, and `move_cluster` writes over `FILE.before` without a look at it. A move from `FILE.before` now takes the number after `FILE`'s, and so does the next move from `FILE`.

**Fix.** `successor_of` looks at `FILE.before` too. If that is the later file, its cluster must be stopped, and the new file takes the number after it.
