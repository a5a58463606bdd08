# durable-22: a member that is paused while it rejoins is never promoted

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_member_that_is_paused_while_it_rejoins_is_promoted_later`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** It stayed a learner, while its node said that it voted.

**Cause.** A paused member counted as well, and one that had been well was never tended again.

**Fix.** A node tends its member for as long as it runs. `etcd_fault` tells of any loss of its vote that lasts 5 s. A
member that does not catch up with a quorum for 90 s is stopped and rejoins, with twice the time.

**Cost.** See durable-03.

**Review.** An independent review cut a member off from the leader for two minutes. The fix stopped it, it could not rejoin, and the
loss of the leader then ended the quorum. It is now stopped only if its node reaches the leader
(`test_a_member_that_has_long_been_cut_off_from_the_leader_still_has_its_vote`).
