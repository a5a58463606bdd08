# left-09: a cancellation dies with all of etcd's nodes

- Class: other promise
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.ACancellationIsNeverAcknowledgedOnEtcdsDisksAloneIfTheClusterHasAnother`
- Found by: a test of what the fix of [custody-01](bug-custody-01-a-cancellation-dies-with-etcds-disks.md) leaves

**How it showed.** Of five nodes, only the three that ran etcd were up, and `cancel` exited 0. All three lost their disks. After a move to the other two the job was no longer cancelled, against P44.

**Cause.** `Safety::will_do_after` takes notes on several members' disks for enough while no other node is up.

**Fix.** `cancel` exits 0 only once a disk off etcd's has the note, if the cluster has such a node, living or not. No timer waives that. See [the decision](../ends-without-guesses.md).

**Cost.** While every such node is down, `cancel` takes effect but exits 1, until one is back or all are forgotten.
