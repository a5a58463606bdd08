# scale-02: each chunk costs a node as much as listing all that it holds

- Class: other promise
- State: fixed
- Test: `tests/unit/control/jobs_test.cpp::AChunkIsNoDearerForAllThatANodeHoldsAlready`
- Found by: a developer, following a lead about many old jobs

**How it showed.** On two simulated nodes that held 5,000 shards, a job of 600 chunks took 15 s of processor time on their event loops. That
was 30 times what it took on empty ones.

**Cause.** After each change to its store, a node listed every shard of every job, and compared the list with the last.

**Fix.** The store notes which shards have changed, and only those are looked at.

**Cost.** None.
