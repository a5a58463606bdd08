# sim-02: a restarting coordinator kept the lead, and nothing ran

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.ACoordinatorThatKeepsRestartingLosesTheLead`
- Found by: the simulator, seed 6000000000125

**How it showed.** One node of five restarted every 0.8 s, and no job was ever taken.

**Cause.** A node takes the lead from its own earlier process at once, so the others never saw the lead lapse.

**Fix.** It may do so twice running, as counted in the key `lead/comebacks`. Then it waits for the lead to lapse, as the others do.

**Cost.** One more key in etcd. From the third restart of one coordinator on, the cluster waits about a second for a leader.
