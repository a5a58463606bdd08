# left-09: a cancellation dies with all of etcd's nodes

- Class: other promise
- State: open
- Test: `tests/bugs/left-09-a-cancellation-dies-with-all-of-etcds-nodes.py`
- Found by: a test of what the fix of [custody-01](bug-custody-01-a-cancellation-dies-with-etcds-disks.md) leaves

**How it showed.** Of five nodes, only the three that ran etcd were up, and `cancel` exited 0. All three lost their disks. After a move to the other two the job was no longer cancelled, against P44.

**Cause.** `Safety::will_do_after` takes notes on several members' disks for enough while no other node is up.
