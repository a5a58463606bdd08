# ops-07: healthy while a cancelled job's results are gone

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.CountsWhatACancelledJobHasLost`
- Found by: an independent test (ops)

**How it showed.** As [store-11](bug-store-11-healthy-while-a-cancelled-job-is-lost.md), which is the same bug.

**Cause.** The same.

**Fix.** The same.

**Cost.** The same.
