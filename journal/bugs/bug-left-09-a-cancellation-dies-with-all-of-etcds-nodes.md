# left-09: a cancellation dies with all of etcd's nodes

- Class: other promise
- State: open
- Test: `tests/bugs/left-09-a-cancellation-dies-with-all-of-etcds-nodes.py`
- Found by: a test of what the fix of [custody-01](bug-custody-01-a-cancellation-dies-with-etcds-disks.md) leaves

**How it showed.** Of five nodes, only the three that ran etcd were up, and `cancel` exited 0. All three lost their disks. After a move to the other two the job was no longer cancelled, against P44.

**Cause.** `Safety::will_do_after` takes notes on several members' disks for enough while no other node is up.

**Why it stays.** The two that survive were down, so their disks have the very bytes that they would have if nobody had cancelled. Then the job must go on (P186), and no node can tell the cases apart. Two ways round that were weighed, and neither was built:

- To refuse `cancel` while only etcd's nodes are up. In a cluster of four, one dead node would then fail every `cancel`, to guard against the loss of three disks, which a done job need not survive either.
- To list cancellations beside the cluster file, as deletions are. A list may only withhold a job until the nodes have come (seventh-02), and here no node with a note ever comes.
