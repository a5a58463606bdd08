# durable-53: jobs of 0.4.0 are given up for another founding that has the same id

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_jobs_of_0_4_0_are_not_given_up_for_another_founding_with_the_same_id`
- Found by: a developer, following a lead of the review of durable-26

**How it showed.** As durable-26, where 0.4.0 had made both foundings, and the empty one had reached the later term. The true
folders were replaced as they came back. 0.4.0 kept a job's record nowhere else.

**Cause.** All foundings by 0.4.0 on the same addresses have one id, and only a later term gave one away.

**Fix.** A job's record is never removed, and its id is random. So two databases of one founding have the same oldest jobs.
A folder that has no label, and has jobs, is replaced only if one of its 16 oldest is among the 16 oldest of the quorum, or of the
member that would fill it. Otherwise it is left as it is, and the node names it.

**Why it is safe.** It only refuses, and only for a folder that no later version has voted with. If either database cannot be
read, the other checks decide as before.

**Cost.** Without a quorum, the database of a running member is walked too, once for each change. A folder of 0.4.0 whose only
job has a damaged key must be moved away by hand.
