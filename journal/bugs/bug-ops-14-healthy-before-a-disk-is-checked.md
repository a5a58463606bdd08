# ops-14: healthy before a restarted node has checked its disk

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.WaitsForARestartedNodeToCheckItsDisk`
- Found by: an independent test (ops)

**How it showed.** As [store-07](bug-store-07-healthy-while-a-disk-is-unchecked.md), which is the same bug.

**Cause.** The same.

**Fix.** The same.

**Cost.** The same.
