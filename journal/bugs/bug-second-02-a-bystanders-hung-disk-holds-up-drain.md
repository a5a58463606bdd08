# second-02: a hung disk on another node holds it up for minutes

- Class: hang or crash
- State: open
- Test: `tests/bugs/second-02-a-bystanders-hung-disk-holds-up-drain.py`, expected to fail
- Found by: an independent test (second)

**How it showed.** `drain` goes on waiting for another node's hung disk, long after the cluster has replaced that disk's copies.

Node 3's file system is frozen, and node 2 is drained. Within a minute the cluster gives the disk up, and makes its copies
again. A `drain` that is begun then exits 0 at once, but the first one still waits. The control has no frozen disk.

Promises: P226, P228 (drain waits until the others hold enough copies, and says why); a hung disk counts as dead (operating).

**Cause.** is_held_elsewhere (src/client/audit.cpp) keeps its first list of holders until the Verifier ends, and that waits for a
holder that is busy (busy_ticks_max, src/client/verifier.cpp).

**Fix.** None yet. The plan is to locate the holders again while rereading.
