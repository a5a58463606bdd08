# record-08: one slow disk keeps a large seed file from being copied

- Class: hang or crash
- State: open
- Test: `tests/bugs/record-08-one-slow-disk-keeps-a-large-seed-file-from-being-copied.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** One slow disk on a node of etcd keeps a third of a large seed file on two disks, though four sound nodes have room. `submit` does not return.

Promises: P240 (each piece goes to 4 nodes), P183, P15 and P34 (the others do not wait; a node that is slow to write is passed over).

The job has nine million seeds and `copies = 3`. On one node of five, a sync of results takes 40 s, so its disk never counts as hung.
It needs 1.5 GB of disk.

**Cause.** `SeedFiles::spread` (src/control/coordinator/seed_files.cpp) gives each source 64 orders a round, always from the first piece on.
Each of etcd's nodes is a target for every piece, so the early pieces' orders for the slow one use up every round, and later pieces get none.

**Fix.** None yet. The plan is to share each round's orders among the targets.
