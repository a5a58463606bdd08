# durable-54: a member does not come back on a disk that has under 16 MiB free

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_a_member_comes_back_on_a_disk_that_is_full_to_the_last_block`
- Found by: a developer, following the limit that the fix of durable-13 had left

**How it showed.** Another program filled a member's disk, and the node was restarted. The member had no vote until room was
made. If it had the only log, there was no quorum.

**Cause.** The reserve left out the margin that a rejoin asks for. And it was given up only for a copy, not for a start on the
member's own data, which must write its keys and its pid.

**Fix.** The reserve holds the margin too, and 8 MiB for growth. Before a start on its own data with under 16 MiB free, a member
gives up the reserve, and the file that etcd has claimed for the next part of its log.
`test_a_member_keeps_its_seat_and_its_data_until_it_has_room` and `test_status_tells_of_an_etcd_member_that_has_no_room_to_rejoin`
now take that room away first, to come to the same lack of room.

**Why it is safe.** Neither file holds anything: etcd renames the second before it writes an entry there. The member is known to be stopped.

**Cost.** Each member holds 24 MiB more. One that never had room for its reserve still waits, and says so.
