# trace-03: `drain --zone` passes over a node that is not back since a stop of all

- Class: other promise
- State: open
- Test: `tests/bugs/trace-03-drain-of-a-zone-passes-over-a-node-that-is-not-back.py`
- Found by: an independent test

**How it showed.** All nodes stopped, and one of a zone's two came back late. Meanwhile `drain --zone` exited 0. The late node then served, and when the zone was switched off, chunks of the next job had one copy (P226, P228). Without the stop of all, `drain` waits for the absent node. Nothing was lost.

**Cause.** From reading: the roster keeps only addresses, so such a node has no zone. `chosen` in `src/cli/departures.cpp` takes it for one of another zone. `drain --undo --zone` and `forget --zone` choose in the same way.

**Why it is open.** No fix has been tried.
