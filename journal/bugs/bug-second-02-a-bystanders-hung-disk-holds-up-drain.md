# second-02: a hung disk on another node holds it up for minutes

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/bystanders_test.cpp`, `Bystanders.ADrainEndsOnceAnotherNodesHungDiskHasBeenReplaced`
- Found by: an independent test (second)

**How it showed.** `drain` goes on waiting for another node's hung disk, long after the cluster has replaced that disk's copies.

Node 3's file system is frozen, and node 2 is drained. Within a minute the cluster gives the disk up, and makes its copies
again. A `drain` that is begun then exits 0 at once, but the first one still waits. The control has no frozen disk.

Promises: P226, P228 (drain waits until the others hold enough copies, and says why); a hung disk counts as dead (operating).

**Cause.** The rereading kept its first list of holders until each had answered, and a hung one says for five minutes that it is busy.

**Fix.** While it waits, it asks every 3 s where the copies are, and has each node that has gained some reread. Beginning again instead would never end for a large job.

**Cost.** A node that gains copies during a long rereading reads its part of that job again.
