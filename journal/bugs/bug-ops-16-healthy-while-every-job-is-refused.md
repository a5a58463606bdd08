# ops-16: healthy while etcd's disks have no room for any job

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.TellsWhenEtcdHasNoRoomForAnyJob`
- Found by: an independent test (ops)

**How it showed.** Every `submit` exited 1, and `tidewright_cluster_healthy` stayed 1.

**Cause.** Only `submit` looked at the members' room.

**Fix.** Health makes the same check, for a small job, and gives its message.

**Cost.** None.
