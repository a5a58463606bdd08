# vault-06: a forgotten node that woke as its number passed stopped the cluster

- Class: crash or hang
- State: fixed
- Test: `tests/unit/control/histories_test.cpp`, `Histories.AForgottenNodeThatWakesAsItsNumberPassesDisturbsNoOther`
- Found by: an independent test

**How it showed.** The node woke while etcd was writing the roster that gave its number away. All nodes began again, and awaited a dead one.

**Cause.** It was posted as serving, with its old serial, and the newcomer inherited that serial. Such a change is the sign of a new etcd.

**Fix.** It stays forgotten while that write is under way. And the newcomer's serial is one higher, so no view of the old address can be as late, even if the write lands after its timeout.
