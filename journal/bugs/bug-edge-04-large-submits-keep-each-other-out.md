# edge-04: many large submits at once keep each other out

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.LargeDefinitionsAreSentOnce`
- Found by: an independent test

**How it showed.** Of 32 submits of 5 MiB at once, 0 to 4 were taken in 90 s, under nine coordinators.

**Cause.** A client sent its whole definition again 60 ms after each "not yet". The repeats starved the writes to etcd, and the coordinator gave way.

**Fix.** A large request is first offered, and sent when it is wanted. Three definitions have a turn at a time, and repeats back off. All 32 are taken in 21 s. A large submit costs one more round trip.
