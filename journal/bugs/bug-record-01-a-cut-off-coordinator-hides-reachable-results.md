# record-01: a coordinator that is cut off hides results that the client can reach

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/cut_off_test.cpp`, `CutOff.ItHidesNoCopiesThatTheClientCanReach`
- Found by: an independent test (record)

**How it showed.** `read` of a done job failed, and `export --partial` wrote 2,000 of 3,000 trajectories empty, though every holder answered.

**Cause.** The client took the catalog of a coordinator that had lost etcd and called the holders absent.

**Fix.** Unless the catalog is confirmed, the client also asks the nodes.

**Cost.** While etcd is down, each look-up waits up to 2 s more for nodes that are silent.
