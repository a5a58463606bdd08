# durable-58: five members did not come back if the greatest log was linked only to a learner

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_five_in_a_row_come_back_though_the_second_is_a_learner`
- Found by: an independent tester of the fixes to etcd's members

**How it showed.** As durable-31, but the holder's one neighbour was rejoining when all stopped. There was no quorum until the links were mended. Nothing was lost.

**Cause.** Only a voter is started without a quorum, and only a voter copies the files. The others learnt the seats, and fetched the files, only from a holder that they reached directly.

**Fix.** A holder's sighting has the seats, and sightings already go round cut links. If no voter has reached a holder since then, they all copy its files, by the way that its answer came.
The nodes between pass each piece on and keep nothing. The conditions for setting data aside are those of any other copy, and the members then start by the usual rule. The zeros that end a piece are not sent.

**What failed.** A first attempt let only the learner's neighbour copy. The next member then started blank, and waited for an election that could not come.
In a second, one member missed the moment at which the others began, and came 23 s late. Now each that begins says so.

**Cost.** Sightings and the messages that carry files have more fields. Such a start takes about 15 s.

**Two tests changed.** Those of five members in a row asked the second for a quorum. Now that the last three copy the log at once, the fourth may lead, and the second does not reach it. That failed one run of three, with a quorum after 12 s. They now ask the middle member, which is in every quorum. An independent check agreed, but found that the second could then stay down unnoticed. So it must also answer once the links are mended.
