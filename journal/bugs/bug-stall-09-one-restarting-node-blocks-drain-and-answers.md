# stall-09: one restarting node blocks `drain`

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.ARestartingNodeHoldsUpNeitherADrainNorAnAnswer`
- Found by: an independent test (stall)

**How it showed.** While any one node keeps restarting, `drain` of another never ends, and `status` of an unknown job never says so.

One node of five dies 0.4 s after each start, and is started again after a second, as the systemd unit does. It holds nothing
that is needed. The control, inline, leaves it dead.

Promises: P15 (any node may be killed, and the others do not wait), P226, P228.

**Cause.** Coordinator::look_around sets `gathering` for 1.5 s after any join, with no bound, unlike Nodes::any_checking and
Deeds::restore. Desk::judge_departure, Desk::try_to_answer and SeedFiles::sweep all wait for it to end.

**Fix.** Nothing waits for the join or the disk check of a [restless](../restless-nodes.md) node.

**Cost.** If etcd has lost a job that only such a node knows, the answer may be "no such job", as when that node is dead.
