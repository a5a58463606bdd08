# durable-13: a restart on a nearly full disk costs a sound member its vote

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_harmed_members.py::test_a_member_rejoins_on_a_disk_that_another_program_has_nearly_filled`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** With 50 MiB free a member voted, but after a restart it had neither a seat nor room for a copy.

**Cause.** The seat was given up first, and the old data kept 122 MiB that etcd had claimed for its log and never
written to.

**Fix.** Room is checked first. If it is short, the member gives up that unwritten space, and a file `reserve` that
grows with its database. With under 16 MiB free that is still too little: it then keeps its seat and its data, and says
how much it needs. A database that is mostly unused is defragmented.

**Cost.** Each member holds twice its database, and up to 61 MiB, in reserve.
