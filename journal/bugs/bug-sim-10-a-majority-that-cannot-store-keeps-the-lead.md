# sim-10: a majority that cannot store results keeps the lead

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/minority_test.cpp`, `Minority.AMajorityThatCannotStoreGivesWay`
- Found by: the simulator, seed 5000310410082

**How it showed.** In a partition that never healed, the larger side could not keep two copies apart, since some of its disks were full. The smaller side could have, but never led. Jobs stayed `repairing`, and said why. It has not been tried on real processes.

**Cause.** A side's strength was its number of sound disks, whether or not they could store anything.

**Fix.** A side that has been unable to store results for 30 s counts as one node. Any node that it does not reach then takes a turn.

**Cost.** In a cluster that is paused so, a node that is cut off takes the lead now and then, to no gain. After the trouble ends, its turn may last another half minute.
