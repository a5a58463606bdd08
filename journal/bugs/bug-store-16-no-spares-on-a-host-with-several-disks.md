# store-16: a host with several disks gets no spares

- Class: other promise
- State: open
- Test: `tests/bugs/store-16-no-spares-on-a-host-with-several-disks.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** On a machine with several nodes, each with a disk of its own, no spare copy is made though every disk is three quarters empty.

With n such nodes, spares stop when the disks are 1/(n+1) full. In the control each node is a host of its own, with the same disks.

Promises: P223 (a spare third copy "until disks are half full"), P32.

**Cause.** Copies::add_spares (src/control/coordinator/copies.cpp) compares one disk's free bytes with what the whole host holds.
DiskHealth::volume tells which nodes share a file system, but only room_for() uses it.

**Fix.** None yet. The plan is to weigh each disk by itself.
