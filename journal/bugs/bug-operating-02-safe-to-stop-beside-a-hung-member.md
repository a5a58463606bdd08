# operating-02: a member of etcd is called safe to stop just after another hangs

- Class: other promise
- State: fixed
- Test: `tests/system/test_departures.py::test_a_member_of_etcd_is_not_safe_to_stop_just_after_another_hangs`
- Found by: an independent review, before any release

**How it showed.** One of three members was frozen. A drain of another's node, begun 0, 1 or 3 s later, exited 0. Stopping that node would have taken the quorum, and paused every job.

**Cause.** Nodes had to answer after the question, but members were judged by the coordinator's last finished roll call. One that hangs is missed only after up to 5 s.

**Fix.** If a leaving node runs a member, `drain` calls the roll itself before it answers. It costs 4 s where one hangs.

**Also.** Two drains of different members at once both pass the first check, and both exit 1 at the last, with their nodes left draining. The message now says so. They are not undone, since someone else may have been told that the same node is safe to stop.
