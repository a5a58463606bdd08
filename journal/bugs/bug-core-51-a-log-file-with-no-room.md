# core-51: a member of etcd dies when another program fills its disk

- Class: hang or crash
- State: fixed in part: a member still ends once its database has outgrown its room, or its log has grown by 61 to 122 MiB since the disk filled
- Test: `tests/faults/test_harmed_members.py`, `test_members_outlive_a_disk_that_another_program_fills` and `test_jobs_do_not_kill_the_one_member_whose_disk_is_full`; for the rest `test_members_outlive_two_files_of_log_on_a_full_disk`, expected to fail
- Found by: an independent tester of the fix of core-48

**How it showed.** Another program filled the disk of a cluster from `up`, and two of three members died within seconds. Nothing was lost, but jobs needed room and another `up`.
Seeds could once do the same ([core-48](bug-core-48-seeds-fill-the-disks-of-etcd.md)).

**Cause.** etcd ends at the first write that finds no room. We long blamed its log, but that claims 61 to 122 MiB ahead. Two other writes claim nothing:
the database, which grows a page at a time, and the small file of a snapshot after every 2000 entries.

**Fix.** Nodes look at the members beside them once a second (`deploy/etcd/headroom.cpp`).

- The database gets room beyond its end, by `fallocate` with its size kept: a sixty-fourth of what is free, from 1 to 16 MiB. It is renewed only when a quarter is used, so the file's time seldom changes.
- A snapshot's file cannot be made ahead, since its name holds a term and an index. So on a full disk one node follows each member's index, and frees 512 KiB of the reserve when a snapshot is near.
  To free it at once would only feed a program that is still writing. At most 4 MiB go so.

**What is left.** When its log begins a file, etcd claims the next. If that fails it never tries again, and ends when it needs that file. Holding one more file for it would cost `up` 183 MiB, and only put the end off.
No job is taken while most members' disks are full, so the log then grows only by outcomes, deletions and elections. A member also ends if another program takes the freed room within that moment, if the database outgrows its room,
or where `fallocate` promises nothing, as on ZFS.

If only one disk is full, jobs are still taken. In an independent test, on a disk of 500 MB that another program had filled, the database outgrew its room at 2,000 jobs, and the member did not come back until room was freed.
Its node starts it again then; under `up`, the next `up` does.

**Cost.** Up to 16 MiB for each member, and a thread in each node that has members beside it.
