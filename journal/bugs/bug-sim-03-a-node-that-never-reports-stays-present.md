# sim-03: a node that kept dying before its first report stayed present

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.ANodeThatNeverLivesToReportIsAbsent`
- Found by: the simulator, seeds 6000000000640 and 6000000000996

**How it showed.** A job stood still for minutes, saying that a restarting node had not begun it.

**Cause.** Each join made the node present, and gave it 3 s for its first report. Every survey waited for it, so no lost particle was released again.

**Fix.** A [restless](../restless-nodes.md) node joins as absent, and is present once it has been heard.

**Cost.** Such a node is used about a heartbeat later.
