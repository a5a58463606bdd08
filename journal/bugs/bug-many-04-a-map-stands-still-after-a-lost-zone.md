# many-04: a job with a map waits for a timer after a lost zone

- Class: other promise
- State: fixed in part
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.ARecountDoesNotWaitForTheLatenessOfOthers`, for what is fixed; `tests/bugs/many-04-a-map-stands-still-after-a-lost-zone.py`, for the rest
- Found by: an independent test

**How it showed.** On busy machines, stepping stood still for 9 to 16 s after a zone was called absent.

**Cause.** A recount waited for three surveys of the whole cluster, and then for all of the slack, which lateness anywhere raises sixty-fold.

**Fix.** It waits only for its own pool's surveys, which wait for late nodes anyway: for two, if a roll call has explained the loss.

**Still open.** The standstill is no longer certain, but not gone. It was 0, 5 and 8 s in three runs, and 22 s in one on a machine that was also compiling and testing. Each survey still waits for the latest node of its pool. The wait is still shown as one for storage, and [recounts of successive legs are still slow in a crowd](../overload.md#on-real-machines).
