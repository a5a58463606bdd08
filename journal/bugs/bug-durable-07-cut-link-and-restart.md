# durable-07: one cut link and one restart take etcd's quorum away

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_a_restart_beside_a_cut_link_does_not_end_the_quorum`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** Two running members could not reach each other, and the third, which reached both, was never started.

**Cause.** The rule counted members that run as members that vote.

**Fix.** If nothing changes for 10 s, one more is started if those that lack the greatest log are still no majority.
Otherwise one of those that cannot reach it is stopped, and goes to the end of the queue. The time doubles with each such stop, so that a
long copy can end.

**Cost.** The quorum is back after some 15 s. The member beyond the cut stays out while it cannot reach the leader.

**Review.** An independent review tried five members in a ring. If two that were apart had the greatest log, each could get
one follower, and neither a majority, for good. A member now makes way unless it reaches every holder of that log
(`test_five_in_a_ring_come_back_though_two_that_are_apart_have_the_greatest_log`).
