# durable-66: `--trust-etcd-disk` does not help if a machine was lost while another member rejoined

- Class: hang or crash
- State: a pause that the promises allow, described in [the manual](../../docs/cluster.md#when-etcds-members-stop). [`move`](../../docs/moving.md) ends it
- Test: `tests/system/test_etcd_members.py::test_trusted_disks_bring_etcd_back_though_one_member_was_rejoining` (expected to fail)
- Found by: an independent tester of the operator's tools

**How it showed.** Of three members, one had given up its seat to rejoin when another's machine was lost for good. With the option on the two that were left, there was no quorum. An empty node at the lost address brought all back, and nothing was lost.

**Cause.** The voters are then the survivor and the lost one, and the survivor is no majority.

**Fix.** None. etcd could be forced to go on with one voter. But the survivor cannot tell a lost machine from a cut link, so two that were both given the option would each go on alone, and acknowledge different things. That is worse than the wait.

**Cost.** Such a cluster needs a node at the lost machine's address.
