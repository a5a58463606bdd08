# durable-09: `up` starts no node if one member has no room to rejoin

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_up_starts_the_nodes_though_a_member_has_no_room`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** On a disk that results had filled, `up` failed after a minute, so no job could be read or deleted.

**Cause.** The nodes of `up` left no room for etcd, and `up` wanted all three members before any node.

**Fix.** They leave room, and the members hold most of what they need (durable-13). With a quorum `up` starts the nodes,
and warns of a member that has no vote.

**Cost.** Results under `up` have 160 MiB less, or a sixteenth of a disk below 2.5 GiB.
