# watch-02: without a coordinator, a cancelled job reads short, in silence

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/stopped_jobs_test.cpp`, `WithNoCoordinatorAReadSaysSoIfHoldersAnswerFromEmptyDisks`
- Found by: an independent test of 0.16.0

**How it showed.** Four disks were replaced, and then etcd hung and the coordinator died. Reads ended before `stored_until`, with no warning.

**Cause.** The client warned only if two nodes were silent. A node with an empty disk counted as a witness that nothing was lost.

**Fix.** Every node has [the high-water mark](../the-high-water-mark.md) of a stopped job, and the client compares the copies that it is offered with that.

**Cost.** Up to 2 KiB for each stopped job in the bulletin.
