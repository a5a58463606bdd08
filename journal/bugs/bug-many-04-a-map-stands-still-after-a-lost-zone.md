# many-04: a job with a map waits for a timer after a lost zone

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.ARecountDoesNotWaitForTheLatenessOfOthers`
- Found by: an independent test

**How it showed.** On busy machines, stepping stood still for 9 to 16 s after a zone was called absent.

**Cause.** A recount waited for three surveys of the whole cluster, and then for all of the slack, which lateness anywhere raises sixty-fold.

**Fix.** It waits only for its own pool's surveys, which wait for late nodes anyway: for two, if a roll call has explained the loss. The standstill was 0 s. The wait is still shown as one for storage, and [recounts of successive legs are still slow in a crowd](../overload.md#on-real-machines).
