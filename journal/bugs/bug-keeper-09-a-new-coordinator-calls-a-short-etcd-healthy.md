# keeper-09: a new coordinator calls the cluster healthy while etcd lacks a member

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.WaitsForTheFirstRollCallOfEtcd`
- Found by: an independent test (keeper)

**How it showed.** For 1.5 s after each change of coordinator, a member that had long been gone was not missed.

**Cause.** The list of lacking members began empty, and the first roll call ends only when the silent one times out.

**Fix.** Health warns until the first roll call has ended.

**Cost.** None. The metric of lacking members is still 0 meanwhile.
