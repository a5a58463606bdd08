# durable-66: `--trust-etcd-disk` did not help if a machine was lost while another member rejoined

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py`, `test_trusted_disks_bring_etcd_back_though_one_member_was_rejoining` and `test_two_voters_that_are_each_told_that_the_other_is_lost_make_one_cluster`
- Found by: an independent tester of the operator's tools

**How it showed.** Of three members, one had given up its seat to rejoin when another's machine was lost for good. With the option on the two that were left, there was no quorum. Nothing was lost.

**Cause.** The voters are then the survivor and the lost one, and the survivor is no majority.

**Fix.** With two voters, nothing is acknowledged without both, so the survivor has it all. If both nodes have the option and miss the third for 8 s, the survivor appends to a copy of its log
entries that give up every seat, and make two new ones (`deploy/etcd/reseat.hpp`). Its partner starts blank in the second.

**Why it is safe.** The third may be only cut off, and be told the same. But neither can go on without the partner, whose new seat has another id in each log.
The partner sets its data aside only if the survivor's log, without those entries, goes as far as its own, or if it never had a vote. The seats are checked against the whole log, since etcd tells them while it still replays.

**What was rejected.** etcd's `--force-new-cluster` leaves one voter, so two could each go on alone. It also drops the entries that the member does not know to be committed, which may have been acknowledged.

**Limit.** If the survivor's log ends with the partner's promotion, not yet known to be committed, the other two may have gone on without it. It then waits for a node at the lost address, as before.
So do five members of which three are lost or rejoining.

**Cost.** The survivor needs room for a copy of its files, which its reserve holds.
