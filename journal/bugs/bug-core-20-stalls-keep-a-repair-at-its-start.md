# core-20: disks that stall in turn keep a repair at 0% for ever

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.DisksThatStallInTurnDoNotKeepItAtItsStart`
- Found by: an independent tester of the fixes to workers

**How it showed.** A done job needed 50 s to be traced again, and each of three disks stalled for 25 s once a minute. After 300 s it was at
0%. The fix of durable-42 caused it, and no release had it.

**Cause.** A stall of 5 to 10 s moved a home's shards, however long they had been traced. A repair's shard then begins again.

**Fix.** A home bears a stall until it has lasted as long as the repair had before it. So its patience grows with the work that a move would
lose, and soon exceeds any stall that recurs.

**Cost.** A disk that hangs for good, an hour into a repair, holds up its shards for another hour, unless its node is stopped.
