# core-48: one `submit` fills the disks of etcd's members for good

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_seeds_cannot_fill_the_disks_of_members` and the three after it; `Jobs.SeedsThatAMembersDiskCannotTakeAreRefusedBeforeAnyIsWritten` and the four after it
- Found by: an independent tester of the core

**How it showed.** Results had filled the three members' disks up to what the store spares, and two other nodes had room. A job with 5 million seed rows then killed every member. Nothing could be deleted, and after a restart nothing could be read.

**Cause.** Seeds and definitions were held against fixed limits of some GiB, and never against the room on the members' disks.

**Fix.** Nodes report how much a member can take, from what is free and what is unused in its log's file, and each piece of seeds says how many rows follow. The coordinator refuses what would not fit, as a rule before anything is written; docs/cluster.md has the amounts. What was written in the last 3 seconds may not be in the reports yet, so it counts too, but only makes a client wait. A node that is away or has not reported refuses nothing.

**Cost.** Twelve bytes in each report and four in each piece. Seeds of more than 4 MiB are asked twice their room, so jobs of down to half the size that would fit are refused, as are those that only one member has no room for. `run` refuses 700,000 rows with a TMPDIR of 512 MiB, 1 million with 800 MiB and 2 million with 1 GiB; it takes 500,000 with 512 MiB and 1.5 million with 1 GiB. Any seeds of more than 64 KiB are refused if the log is within 8 MiB of its file's end and most members lack the room for another. With less than 1 GiB free for each member, a node looks at the log's files for each report. An upload that is refused halfway, because something else took the room, is dropped after ten minutes. A member that is away is not protected, nor is an etcd that Tidewright does not run. What else can fill a member's disk is [core-51](bug-core-51-a-log-file-with-no-room.md).

**Review.** An independent tester found the first fix wrong both ways, since it guessed when the log would need its next file. `run` refused 100,000 rows on 512 MiB and 1 million on 1 GiB, which 0.7.0 traced. And a series of jobs of 60,000 rows was taken with less than a file free, passed the end of the log's file, and killed two of three members, once for good. The unused part of that file is now measured. The refusal also names TMPDIR, and says that its amount is for each member. A second tester found that on ext4, once a backup has read etcd's log, its unused part counts as used. With under about 225 MiB free, `up` may then refuse small seed files until it is restarted.
