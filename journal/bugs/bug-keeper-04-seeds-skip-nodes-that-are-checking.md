# keeper-04: seeds skip the nodes that are checking their disks

- Class: lost data
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.SeedsGoToNodesThatAreStillCheckingTheirDisks`
- Found by: an independent test (keeper)

**How it showed.** After a restart of five members, `submit` returned with the seeds on two. The job was lost with those.

**Cause.** Only a node that had checked its disk was a target.

**Fix.** A new job's seeds go to any node whose disk works.

**Cost.** None.
