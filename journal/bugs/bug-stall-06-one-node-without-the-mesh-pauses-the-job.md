# stall-06: one node without the mesh pauses the job

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.NodesWithoutTheWindLeaveAJobToThoseThatHaveIt`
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

**Fix.** A node that cannot get the mesh or a brick now reports that it is unfit for the job, and passes its particles on. The job is `paused` only until another node advances it. Plain grids had the same fault when most nodes lacked the mount. See [the design](../why-a-job-cannot-advance.md).

**Cost.** The job is `paused` for two or three seconds first. A report has two more bytes. If the wind is away for all, particles may move to idle nodes, until those have found that too.
