# ops-06: healthy with all copies on the last host

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.MissesOneOfTwoHostsThatNameNoZoneUntilItIsForgotten`
- Found by: an independent test (ops)

**How it showed.** As [store-08](bug-store-08-healthy-in-one-zone.md), which is the same bug.

**Cause.** The same.

**Fix.** The same.

**Cost.** The same.
