# durable-66: `--trust-etcd-disk` does not help if a machine was lost while another member rejoined

- Class: hang or crash
- State: open: a fix gave wrong answers, and was undone. [`move`](../../docs/moving.md) ends the pause
- Test: `tests/system/test_etcd_members.py::test_trusted_disks_bring_etcd_back_though_one_member_was_rejoining` (expected to fail)
- Found by: an independent tester of the operator's tools

**How it showed.** Of three members, one had given up its seat to rejoin when another's machine was lost for good. With the option on the two that were left, there was no quorum. An empty node at the lost address brought all back, and nothing was lost.

**Cause.** The voters are then the survivor and the lost one, and the survivor is no majority.

**Fix.** None. etcd's `--force-new-cluster` leaves one voter, so two that were only cut off could each go on alone. It also drops the entries that the member does not know to be committed, which may have been acknowledged.

**What failed.** We reasoned that with two voters nothing is acknowledged without both, so the survivor has it all. If both nodes had the option and missed the third for 8 s, the survivor appended to its log
entries that gave up every seat, and made two new ones. Its partner started blank in the second, provided that its own log went no further (1e9e6e2e).

That passed the test, but broke its own premise: once a voter's seat can be given up without it, it no longer knows that it has everything. Only the partner's log could tell it,
so one lost disk let a stale voter go on and undo confirmed work ([ninth-01](bug-ninth-01-an-empty-disk-lets-a-stale-member-go-on.md)).

To refuse an empty partner is no cure, since a member that has just begun to rejoin has no log either. Another attempt needs a durable record of the one survivor that the partner follows, and must wait if that is missing or damaged.
It must also answer two suspicions that were never tried: that two survivors which both append reach one term with different logs, and that the reserve is too small for the copy of the log.

**Cost.** Such a cluster needs a node at the lost machine's address, or a move.
