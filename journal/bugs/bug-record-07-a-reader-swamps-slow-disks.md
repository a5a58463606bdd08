# record-07: a reader swamped slow disks, and failed

- Class: other promise
- State: fixed
- Test: `tests/unit/store/slow_disk_test.cpp`, `SlowReads.MakeRepliesShort`
- Found by: an independent test (record)

**How it showed.** With reads of 50 ms, `read` of 667 legs failed after 88 s, and blamed the network.

**Cause.** A holder queued up to 512 reads before it answered, and as many for each repetition of the request.

**Fix.** It reads in growing rounds, and answers with what it has once 100 ms have passed.

**Cost.** Up to two more turns of the event loop for a reply.
