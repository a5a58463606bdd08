# custody-01: a confirmed `cancel` dies with etcd's disks

- Class: other promise
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.ACancellationIsNotAcknowledgedWhileOnlyEtcdsOneDiskHasIt` and `Safety.ACancellationWaitsForASlowDiskOutsideEtcd`
- Found by: an independent test (lead)

**How it showed.** Of two nodes, only the one that ran etcd was up. `cancel` exited 0. That one disk was destroyed, and after a move the job ran again. In the simulator, `cancel` was also confirmed while the only node outside etcd was up, and still syncing its note.

**Cause.** After 3 s, or at once in a cluster with trouble, any one note would do, wherever it lay.

**Fix.** `Safety::will_do_after` decides. The note off etcd's disks is awaited for 30 s, as for `submit`. A note on the disk of etcd's only member is never enough.

**Cost.** With only that node up, `cancel` exits 1, and says that the job is cancelled in etcd. Beside a hung disk it may take 30 s.
If only the nodes of several members are up, `cancel` is confirmed, as `submit` and done are. It is undone if all of their disks are destroyed before another node returns. Only refusing it whenever the other nodes are away could prevent that.
