# stall-06: one node without the mesh pauses the job

- Class: hang or crash
- State: open
- Test: `tests/bugs/stall-06-one-node-without-the-mesh-pauses-the-job.py`, expected to fail
- Found by: an independent test (stall)

**How it showed.** One node of five that cannot see the wind files pauses every job on a curvilinear grid for good, though four can run it.

The node has come up without the mount. A job on a plain grid is done in a second, since others read for that node: that is
the control, inline. The same job on a curvilinear grid stays `paused`, even if that node is drained. If it is killed, the job
is done at once: a node that is half alive does more harm than a dead one.

Promises: P15 (the others do not wait), P6 (placement and recovery are the system's); compare P157 and P338, by which a node
that cannot step a job leaves it to the others. P328 allows a pause for a missing file, but this one is not missing.

**Cause.** every node reads the mesh for itself (supply::GridReader). Without it, Traversal::prepare admits nothing, but the node
keeps its shards and is sent particles. It reports `trouble`, which only sets the state (Supervisor::hindrance). Only `unfit`
moves work away (Unfit::apply_to).

**Fix.** None yet. The plan is to have a draining or unfit home release its shards without awaiting a taker.
