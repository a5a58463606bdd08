# durable-62: a replaced machine that comes back takes its replacement's seat in etcd

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_machine_that_was_replaced_does_not_take_its_seat_back`
- Found by: an independent tester of the operator's tools

**How it showed.** A lost machine's name was moved to a new one. Later the old one booted, and still knew itself by that name. The two took each other's seat and the lead without end, so done jobs stayed `repairing`, and one more member away stopped the cluster.

**Cause.** A member gave up its seat once no process of its own machine was using it.

**Fix.** Before it does, it makes an empty write and asks etcd's leader whether that seat has taken it. If so, another machine has the seat, and the node exits with 2 and says why.

**Cost.** A rejoin takes four calls more, and up to 2 s if the leader has not yet missed the member. Two nodes of one name that run no member of etcd are not noticed.

**Review.** An independent tester found that a replacement that led etcd was not noticed, nor one that was 40 ms away, which then was the one to exit. A seat that still leads after a write is in use, and the answer of a follower is awaited while the leader sends to it, for up to 2 s.
