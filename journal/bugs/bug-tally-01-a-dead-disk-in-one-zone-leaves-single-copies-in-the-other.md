# tally-01: a dead disk in one of two zones leaves a done job on single copies in the other

- Class: lost data
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.ResultsGetASecondDiskWhileTheOtherHostTakesNothing`
- Found by: an independent test (tally)

**How it showed.** After one disk dies under a living node, a done job stays on single copies for good, though three sound disks have room.

Zone a has three nodes, and zone b one, whose disk dies. No chunk is copied again in 45 s, nor later. One disk of zone a is then
lost, and takes part of the job, whose wind is gone. In the control the whole machine of zone b dies, which is the worse fault:
the copies are made again in zone a within seconds, and the job outlives the same loss.

Promises: P32 (lost copies are made again), P34 and P138 (a dead disk is passed over, and soon counts for nothing). P184 lets
`done` wait for the second zone, and the job may stay `repairing`. It does not ask that confirmed results stay on one disk meanwhile.

**Cause.** Ring (src/store/holders.cpp) counts a second zone or host whose disks are all useless, so Ring::next_holder finds no target.
Copies::mend (src/control/coordinator/copies.cpp) falls back on a disk in the same zone only after a first target in another.

**Fix.** If no other zone or host takes a copy, a leg that is on one disk is copied to any other. The job stays `repairing`.

**Cost.** That copy stays when the zone recovers. A job with `copies = 3` gets only two disks meanwhile.
