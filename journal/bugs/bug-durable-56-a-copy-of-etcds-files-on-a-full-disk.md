# durable-56: a member on a full disk does not carry the greatest log to the others

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_five_in_a_row_come_back_though_the_second_has_a_full_disk`
- Found by: an independent tester of the fixes to etcd's members

**How it showed.** As durable-31, but the disk of the holder's one neighbour was filled after its reserve was made. Its node said
"needs 54 MiB more to rejoin" over and over, and there was no quorum. Nothing is lost.

**Cause.** The copy asked for the room to rejoin and also for all of the holder's files, and so counted the log's current file
twice. Nor did the reserve allow for the older file that a log has once 64 MB have been written.

**Fix.** The copy asks for the files and for one more file of log, in which each is rewritten and which etcd then claims. With five
members the reserve also holds the older file, if the disk has room for that.

**Cost.** 61 MiB more on the disk of each of five members. A log of three or more files, which etcd keeps for a while after very large
writes, may still need more room than the reserve has. The node then says how much.
