# core-51: a member of etcd can die when its log needs a file that its disk has no room for

- Class: hang or crash
- State: open. Seeds have left etcd, and no job is taken unless most members have room for it in their logs, or for another file. Other programs can still fill a disk: see [the manual](../../docs/cluster.md#room)
- Test: `tests/bugs/core-51-etcd-dies-when-another-program-fills-its-disk.py`, expected to fail; `Jobs.NothingIsTakenThatMayFillAMembersDisk`
- Found by: an independent tester of the fix of core-48

**How it showed.** With 58 MiB free, small seed files killed two of three members. In one run of ten there was no quorum after a restart, so nothing could be read or deleted. That way is closed ([core-48](bug-core-48-seeds-fill-the-disks-of-etcd.md)). The ways below are known by reading, and the test shows that the first two kinds of job are taken.

**Cause.** When a file of its log ends, etcd claims 61 MiB for another. If less is free it takes all, and a commit of the database at that moment is fatal. These can still end the file:

- Definitions, seed files of up to 64 KiB, and etcd's other writes, such as outcomes and deletions. Seeds leave them 8 MiB.
- Seeds of up to 4 MiB, on a minority of members that lack the room, and any seeds on a member that is away.
- Seeds for which there was room at the last report, if something else has taken it since.

Results leave 160 MiB on a member's own disk. Under `up` and `run` they leave a sixteenth of the disk and at most that, while the three members need 183 MiB at once.

**Fix.** None yet. Counting the log's unused room keeps larger seeds from it. To refuse the rest too would stop every job for one full disk, or for a log that happens to be near a file's end, and deletions cannot be refused at all. A fix would hold the room for one more file and give it up just as etcd asks, which etcd does not announce.

**A later attempt.** Another program filled the tmpfs of a cluster from `up`. In both runs two of three members died within seconds. Results could still be read, and none was lost, but jobs needed room and another `up`.
In one run each member's `member/snap/db` was first given 16 MiB with `fallocate --keep-size`. All three lived, and jobs were taken again once there was room. So it was the database that lacked room there, and not the log.
That is not in the product yet. It may change the file's time, which a member's supervisor reads, and it was not tried against the tests of small disks.

**Cost.** If most members die so, the cluster may stop until space is freed on their disks by hand.
