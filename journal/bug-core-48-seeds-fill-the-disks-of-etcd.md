# core-48: one `submit` fills the disks of etcd's members for good

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_seeds_cannot_fill_the_disks_of_members` and `test_seeds_cannot_fill_the_disk_of_up`; `Jobs.SeedsThatAMembersDiskCannotTakeAreRefusedBeforeAnyIsWritten` and the two after it
- Found by: an independent tester of the core

**How it showed.** Results had filled the three members' disks up to what the store spares, and two other nodes had room. A job with 5 million seed rows then killed every member. Nothing could be deleted, and after a restart nothing could be read.

**Cause.** Seeds and definitions were held against fixed limits of some GiB, and never against the room on the members' disks.

**Fix.** Nodes report that room, and each piece of seeds says how many rows follow. The coordinator refuses what would not fit, as a rule before anything is written; docs/cluster.md has the amounts. What was written in the last 3 seconds may not be in the reports yet, so it counts too, but only makes a client wait. A node that is away or has not reported refuses nothing.

**Cost.** Twelve bytes in each report and four in each piece. The estimate is cautious, so some large jobs that would just have fitted are refused, as are those that only one member has no room for. An upload that is refused halfway, because something else took the room, is dropped after ten minutes. A member that is away is not protected, nor is an etcd that Tidewright does not run.
