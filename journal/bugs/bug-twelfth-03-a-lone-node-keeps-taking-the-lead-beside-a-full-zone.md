# twelfth-03: beside a full zone, a node that is cut off keeps taking the lead

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/minority_test.cpp`, `Minority.ALoneNodeTakesNoTurnFromAMajorityThatCannotStore`
- Found by: an independent test (twelfth)

**How it showed.** The only disk of the second zone was full, and one node of five reached etcd but no other node. It took the lead every 50 s, for 19 s. Each time a done job was `repairing` with all 16 chunks missing, and `read` took 15 s instead of 0.1 s, against P15 and P16.
Before 0203da6f the four kept the lead, and the job stayed `done`. Nothing is lost.

**Cause.** `Nodes::strength` (src/control/coordinator/nodes.cpp) counts a side that cannot store results as one node. So it gives way to a lone node, which can store none either. With a strength under 2, `Election::would_disturb` is false, so the turns never grow rarer.

**Fix.** The fix of sim-10 is undone. This showed on real processes, and that only in one simulated seed of 200,000.

**Cost.** sim-10 is open again.
