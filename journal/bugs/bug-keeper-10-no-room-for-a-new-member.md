# keeper-10: a move gave etcd to disks that results had left too little room on

- Class: other promise
- State: fixed in part: disks under 2.5 GiB, and those that something else has filled, may still lack the room
- Test: `tests/system/test_moving_safely.py`, `test_a_node_on_a_large_disk_spares_the_room_that_a_member_of_etcd_would_need`
- Found by: an independent test (keeper)

**How it showed.** The new members had 5 MiB free, and one that restarted could not rejoin.

**Cause.** Only nodes that ran etcd already spared room for it.

**Fix.** Every node of a cluster that can be moved spares 160 MiB, if its disk has at least 2.5 GiB. Smaller disks, and those that something else has filled, as in the test that found this, are as before: `status` tells of the member.

**Cost.** 160 MiB less for results on each such disk.
