# store-07: healthy while a restarted node has not checked its disk (also ops-14)

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.WaitsForARestartedNodeToCheckItsDisk`
- Found by: an independent test (store)

**How it showed.** `status` listed a node as not ready, and called the cluster healthy, so a rolling restart went on.

**Cause.** `Health::of` never looked at the nodes.

**Fix.** It warns of every living node that has not told all that it holds.

**Cost.** None.
