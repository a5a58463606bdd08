# warden-08: short-lived coordinators never repair

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.CoordinatorsThatEachLeadBrieflyStillRepair`
- Found by: an independent test (warden); it was lead known-42

**How it showed.** After a done job's node was lost, no copy was made for 45 s, while each coordinator led for about 3 s.

**Cause.** Each coordinator began the grace of 3 s anew.

**Fix.** In its first 15 s a coordinator gives no grace, if a node that was absent under the last one is absent still.

**Cost.** In a cluster with a dead node that has not been forgotten, a change of coordinator may copy the chunks of one that was only paused.
