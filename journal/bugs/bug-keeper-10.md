# keeper-10: a move puts etcd on disks that results have filled

- Class: other promise
- State: open
- Test: `tests/bugs/keeper-10-a-move-puts-etcd-on-disks-that-results-filled.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** Row durable-54. After a move that gives etcd to nodes whose disks results have filled, a restarted member cannot rejoin.

Such a node keeps 128 MiB free, and a new member takes 122. `move` and the nodes say nothing of it. After one restart the member has
no vote, and all three have 5 MiB where the manual asks for 77. In the control the same nodes ran etcd before the move too.

Promises: P40, P140 (members rejoin, even on a disk that results have filled), P236, P254.

**Cause.** run_node (src/cli/cluster_commands.cpp) spares room for etcd only on nodes that are members already.

**Fix.** None yet. The plan is to keep room for a member on every node, or refuse such a move.
