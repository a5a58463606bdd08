# keeper-10: a move gave etcd to disks that results had left too little room on

- Class: other promise
- State: fixed in part: disks under 320 MiB, and those that an earlier version or another program has filled, may still lack the room
- Test: `tests/system/test_moving_safely.py`, `test_a_node_spares_the_room_that_a_member_of_etcd_would_need`
- Found by: an independent test (keeper)

**How it showed.** The new members had 5 MiB free, and one that restarted could not rejoin.

**Cause.** Only nodes that ran etcd already spared room for it.

**Fix.** Every node of a cluster that can be moved spares 160 MiB, if its disk has at least 320 MiB. On a smaller one a member and its spared room would leave nothing for results. No more can be done for the rest: etcd claims two logs of 64 MB, results may not be thrown away, and `move` without `--data` sees no disk. Smaller disks, and those that something else has filled, as in the test that found this, are as before: `status` tells of the member. In one run each, a member rejoined on a disk that had 140 MiB free, and the new etcd did not form with 128 MiB, which is what 0.11.0 leaves.

**Cost.** 160 MiB less for results on each such disk.
