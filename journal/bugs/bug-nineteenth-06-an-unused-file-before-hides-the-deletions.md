# nineteenth-06: an unused FILE.before hides the deletions from a move

- Class: other promise
- State: fixed
- Test: `tests/system/test_disk_list.py`. [The disk list](../the-disk-list.md) has since replaced `FILE.deleted`.
- Found by: an independent test (nineteenth)

**How it showed.** `FILE.before` was moved once and never used, and the cluster went on with `FILE`. A job was deleted, and `FILE` was moved without `--data`. While the nodes that had noted the deletion were late, the job was `done` and could be read, against P45 and P196. This is new with the fix of [sixteenth-03](bug-sixteenth-03-a-move-overwrites-the-file-of-the-running-cluster.md).

**Cause.** `move_cluster` (src/deploy/move.cpp) puts the deletions of the file with the higher number in place of those in `FILE.deleted`, and does not join the two lists.

**Fix.** The new file has the deletions of both.
