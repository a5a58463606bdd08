# sim-10: a majority that cannot store results keeps the lead

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/minority_test.cpp`, `Minority.AMajorityThatCannotStoreGivesWay`
- Found by: the simulator, seed 5000310410082

**How it showed.** In a partition that never healed, the larger side could not keep two copies apart, since some of its disks were full. The smaller side could have, but never led. Jobs stayed `repairing`, and said why. It has not been tried on real processes.

**Cause.** A side's strength was its number of sound disks, whether or not they could store anything.

**Fix.** One was undone. A side that had been unable to store results for 30 s counted as one node. A lone node then kept taking the lead, and stalled reads (twelfth-03).
A node learns the size of its side only by leading, so a better fix must first let it learn that otherwise.

That is now done: see [hunch-01](bug-hunch-01-a-lone-node-takes-the-lead.md).
