# ferry: a piece of seeds stays in etcd, or is sent again and again

- Class: other promise
- State: open
- Test: none
- Found by: a reading of the journal of 0.16.0

**How it showed.** It was found by reading the fix of [sim-11](bug-sim-11-seeds-beyond-a-lasting-partition.md), and has not been reproduced. If the coordinator dies just as a crossing ends, its list or one piece stays in etcd until the next. If its side cannot store a piece, that is sent without end.

**Cause.** Only the coordinator that asked clears the key, and `SeedFerry` repeats a request without backing off.

**Why it is open.** No fix has been tried.
