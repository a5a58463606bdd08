# store-16: a host with several disks gets no spares

- Class: other promise
- State: fixed
- Test: `tests/unit/control/spares_test.cpp`, `Spares.AreWeighedAgainstWhatTheSameFileSystemHolds`
- Found by: an independent test (store)

**How it showed.** On a machine with several nodes, each with a disk of its own, no spare copy is made though every disk is three quarters empty.

With n such nodes, spares stop when the disks are 1/(n+1) full. In the control each node is a host of its own, with the same disks.

Promises: P223 (a spare third copy "until disks are half full"), P32.

**Cause.** One disk's free bytes were compared with what its whole host held.

**Fix.** Spares and the check of room at `submit` now share one rule for which nodes have the same file system.

**Cost.** Such hosts now fill their disks with spares up to half, as documented.
