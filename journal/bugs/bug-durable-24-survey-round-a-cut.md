# durable-24: with one cut link the cluster does not come back from a power cut

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_logs_are_compared_round_a_cut_link`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** All nodes were up, and two waited for each other for good.

**Cause.** Logs were compared over direct links only.

**Fix.** A question that is not answered in 0.3 s is passed on by the others along every way. A member that cannot reach
the greatest log makes way for one that can.

**Cost.** Protocol: the wardens' messages carry their way.

**Review.** An independent review tried five members in a ring (see durable-07), and in a row, which is durable-31.
