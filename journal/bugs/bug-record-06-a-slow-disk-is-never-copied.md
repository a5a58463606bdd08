# record-06: a slow disk's only copies were never copied

- Class: hang
- State: fixed
- Test: `tests/unit/store/slow_disk_test.cpp`, `SlowReads.AreNotHeldAgainstTheNodeThatTheChunkIsFor`
- Found by: an independent test (record)

**How it showed.** With reads of 0.4 s on the only holder, a repair of 144 chunks nearly stopped after 32.

**Cause.** The time of the source's own read counted against the target. Deliveries were given up after 3 s, and their reads stayed queued, to be thrown away.

**Fix.** A delivery's time does not run while its chunk is being read, and it is read once.

**Cost.** None.
