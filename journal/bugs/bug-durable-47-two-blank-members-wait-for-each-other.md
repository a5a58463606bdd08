# durable-47: two of five members that start blank together hang each other

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_second_member_starts_blank_only_once_the_first_has_a_log`; `tests/unit/deploy/start_rule_test.cpp`, `StartRule.TwoBlankMembersAreNotLeftToWaitForEachOther`
- Found by: an independent tester of the fixes to etcd

**How it showed.** After a stop of all, one of five members alone had the greatest log. In about one start of seven there was then no quorum, for the seven minutes that it was watched.

**Cause.** A blank etcd listens, and then asks each other member for its version, with no limit, before it answers anything. Two that were started within milliseconds waited for each other.

**Fix.** No further member is started while one runs that has no log yet, unless nothing has changed for some time. If two are then in that state, one is stopped.

**Cost.** Blank members start one after another, and the survey has one more field.
