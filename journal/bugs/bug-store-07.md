# store-07: a cluster is healthy while a disk is unchecked

- Class: wrong answer
- State: open
- Test: `tests/bugs/store-07-healthy-while-a-disk-is-unchecked.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** The cluster is called healthy while a restarted node has not checked its disk.

The manual tells operators to restart nodes one by one, and that a restarted node makes the cluster unhealthy until it has checked its disk.
That holds only if some job happens to lack copies. Here the node's reads are slow, and `status` itself lists it as not ready.

Promises: P212 (0 if "a restarted node has not checked its disk"), P211.

**Cause.** Health::of (src/control/health.cpp) never looks at the nodes. It goes by the jobs' `shortage`, and Supervisor::is_counted_ stays
true once it has been set.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
