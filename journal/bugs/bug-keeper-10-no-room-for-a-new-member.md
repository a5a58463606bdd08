# keeper-10: a move gave etcd to disks that results had left too little room on

- Class: other promise
- State: fixed. What is left is [pages-01](bug-pages-01-etcd-cannot-begin-on-a-disk-with-little-room.md)
- Test: `tests/system/test_moving_safely.py`, `test_a_node_spares_the_room_that_a_member_of_etcd_would_need`; `tests/faults/test_harmed_members.py`, `test_members_that_began_with_128_mib_free_take_jobs_and_rejoin`
- Found by: an independent test (keeper)

**How it showed.** The new members had 5 MiB free, and one that restarted could not rejoin. We took it that the new etcd had not formed. It had, but it refused every job for lack of room.

**Cause.** Only nodes that ran etcd already spared room for it. 0.11.0 leaves 128 MiB on the others, of which etcd claims 122 for two files of its log, and a rejoin asked for 138.

**Fix.** Every node of a cluster that can be moved spares 160 MiB, if its disk has at least 320 MiB.
A member that has no reserve and under 32 MiB free gives back half of its log's next file, which holds nothing yet. A rejoin makes do with a margin of 2 MiB if it cannot have 16.

**Limit.** etcd's two files have a fixed size, so a member cannot begin or rejoin with less than 125 MiB, and results may not be thrown away for it. `status` tells of such a member. Move again, with other nodes for `--etcd`.

**Cost.** 160 MiB less for results on each such disk.
