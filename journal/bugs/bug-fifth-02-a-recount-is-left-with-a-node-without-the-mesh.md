# fifth-02: a recount is left with a node that lacks the mesh

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.NorDoesARecountStayWithSuchANode`
- Found by: an independent test of the fix of stall-06

**How it showed.** One node of four restarted without the wind's mount. Jobs with a grid then stood still for minutes, and were done in seconds once it was killed.

**Cause.** Before it was known to be unfit, the node was given part of a recount. It reported that leg as occupied for good, so the next recount waited for two minutes of stillness.

**Fix.** An unfit node no longer reports its orders to recount, so the leg is counted again by the others. While every node is unfit, no recount is ordered.

**Cost.** A node that lacks its wind for a moment may cause one more recount.

**The test.** It passed with the fix taken out, since the job was all but done before the first kill. It now has six earlier kills too, and three of those fail without the fix.
