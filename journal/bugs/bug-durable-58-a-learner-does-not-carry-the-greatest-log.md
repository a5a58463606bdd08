# durable-58: five members do not come back if the greatest log is linked only to a learner

- Class: hang or crash
- State: a pause that the promises allow, described in [the manual](../../docs/cluster.md#when-etcds-members-stop). [`move`](../../docs/moving.md) ends it
- Test: `tests/faults/test_harmed_members.py::test_five_in_a_row_come_back_though_the_second_is_a_learner` (expected to fail)
- Found by: an independent tester of the fixes to etcd's members

**How it showed.** As durable-31, but the holder's one neighbour was rejoining when all stopped. There was no quorum, and the logs said only
"etcd has no quorum yet". It came 5 s after the links were mended. Nothing is lost. Three members cannot come to this.

**Cause.** Only a voter is started without a quorum, and only a voter copies the files. The others learn the seats, and fetch the files,
only from a holder that they reach directly.

**Fix.** None yet. To let the learner copy is not enough: it cannot lead, so it never counts as a holder, and `stop_if_it_cannot_vote` stops
it. Its node would have to pass on the seats and the files between two others, and a member would have to copy without having run. That
is a new path through the code that sets data aside, against a pause that ends when a link is mended.

That path was tried. The learner's node told the seats in its sighting, and passed the files on. On a crowded machine the third member had the log after 20 s, and the fourth after 45 s,
since it first started blank and waited for an election that could not come. The test's 45 s were then over, with no quorum yet, so the change was not kept. The fourth should copy at once.

**Cost.** After a stop of all, such a cluster waits until the holder has a link to a voter.
