# known-38: etcd got no quorum if its only log ended before it had settled its version

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py`, `test_the_only_log_is_enough_though_it_ends_before_etcd_had_a_version` and `test_and_so_it_is_for_up`
- Found by: a developer, in 3 of 72 starts that were killed in their first second

**How it showed.** All members were killed just after the first election, and only one kept its log. There was never a quorum. Cutting the log at that place repeats it, with five members and with the three of `up`.

**Cause.** etcd refuses to start blank unless another member tells the cluster's version, and that is written only with a quorum.

**Fix.** If the holder says that it has no version, a member copies its files instead.

**Cost.** One more question before a blank start without a quorum.
