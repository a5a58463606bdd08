# hunch-01: a lone node takes the lead from a full cluster

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.ALoneNodeTakesNoTurnFromAFullCluster`
- Found by: an independent test

**How it showed.** Four nodes had full disks, and the fifth was cut off from them. It led for nine tenths of the time, and reads took 15 to 23 s.

**Cause.** One number stood for both reach and room, and a node learned its side only by leading.

**Fix.** The vigil has both. A majority that cannot store is challenged only by a node that has just heard of a second working disk on its own side.
