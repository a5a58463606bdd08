# closing-01: opening a back-up overwrites a running cluster's file

- Class: other promise
- State: fixed
- Test: `tests/system/test_backups.py`
- Found by: an independent test (closing)

**How it showed.** A move was given a wrong address, and was made again from `FILE.before`, which thereby became the cluster's file. While that cluster ran, a back-up was opened with `FILE`. That exited 0, and overwrote `FILE.before`. No file in that folder reached the cluster any more, and a node that restarted exited 2. docs/moving.md says that the two clusters are independent, and that `move` exits 1 if the cluster runs on a `FILE.before` that was moved since. The data folders are not touched, but a further move of either file takes the back-up's opening, and the nodes refuse it. The job was read whole again after two moves of a copy of `FILE.before` in another folder.
A running cluster also loses its file if a back-up is opened twice with that very file, in place of the copy that the manual asks for. With a copy under another name, neither happens.

**Cause.** `move_cluster` (src/deploy/move.cpp) checks that the cluster of `FILE.before` is stopped only if that file is of a later move, and then with `--backup` only if it has another opening. It writes over the file in every case. This is what the fix of [sixteenth-03](bug-sixteenth-03-a-move-overwrites-the-file-of-the-running-cluster.md) left.

**Fix.** `move` overwrites an earlier file only if the new one takes that cluster over. Otherwise the old file gets one more `.before`. [The design](../independent-back-ups.md).
