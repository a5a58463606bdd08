# durable-14: a learner's log counts as the greatest, and the last voter is blanked

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_learner_with_the_greatest_log_does_not_cost_the_last_voter_its_own`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** Power failed during a rejoin, and the leader's disk was lost. The learner had one entry more than the
last voter, which was started blank. promises-02 has the same cause.

**Cause.** The greatest log was taken over all members, though a learner can never lead.

**Fix.** A member that finds itself a learner with no quorum stops, and its log no longer counts. Nobody is started
blank on a learner's word. If `data.old` has a greater log than the copy that was to replace it, that is what the member
offers and starts on, so a cluster that 0.4.0 left in this state has its data again.

**Cost.** A few seconds more for such a start.

**Review.** An independent review tried the same with an unlabelled folder, and read the rule for a slow start. A voter of 0.4.0
that was replaying its own rejoin could be taken for a learner at its first answer, and its log discounted. The wait now counts
from that answer, and is 30 s for a folder with no label. So a learner of 0.4.0 with the greatest log holds a start up that long.
