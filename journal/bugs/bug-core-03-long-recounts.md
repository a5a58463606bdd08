# core-03: after one lost node, a long recount is replaced for ever

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp::ALongRecountIsLeftToFinish`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** With a grid, legs of 5,000 s and one node lost, leg 0 was recounted 16 times in 24 hours.

**Cause.** Nodes send sums only when they leave a leg. So a long recount seemed silent, and was replaced.

**Fix.** As for core-02: silence counts only while the whole job stands still.

**Cost.** None beyond that of core-02.
