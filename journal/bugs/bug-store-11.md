# store-11: a cluster is healthy while a cancelled job's results are lost

- Class: wrong answer
- State: open
- Test: `tests/bugs/store-11-healthy-while-a-cancelled-job-is-lost.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** Half of what a cancelled job had stored is on no living node, and the cluster is called healthy, with no chunk missing.

A cancelled job gets no spare copies and is never traced again, so its results are those that most need a warning. When two of four nodes
are away, `stored_bytes` just halves. With one living copy the cluster is unhealthy; with none it is healthy, so an operator sees no reason
to bring the two back, and `forget`s them. In the control one node is away, and nothing is lost.

Promises: P175 (not healthy while chunks have too few copies), P216, P44, P48.

**Cause.** Supervisor::status(census) (src/control/coordinator/supervisor.cpp) counts `missing` only for done jobs, and Catalog::refresh
leaves legs with no copy out of `legs_short`. status() overwrites the recorded totals, which would have shown the loss.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
