# known-39: a member of etcd that was frozen as it started blank held up the rest

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_blank_member_that_is_frozen_as_it_starts_holds_up_no_others`
- Found by: an earlier trial with four of five members wiped

**How it showed.** There was no quorum for as long as that member stayed frozen.

**Cause.** At most two of five may run without the greatest log, or they could elect one of their own. The frozen one kept its place, since a paused member was never stopped.

**Fix.** A member that was started blank, has no entry yet and is paused is stopped once an election is overdue, and makes way.

**Limit.** If its whole machine is frozen, the logs cannot be compared, and all wait as for any missing member.

**Cost.** None.
