# durable-42: one frozen disk stops the repair of a done job

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.AHomeWhoseDiskHangsIsPassedOver`
- Found by: an independent tester of the core

**How it showed.** A done job was being traced again, and one node of four had a frozen disk. The repair stood at 75% for good, though a new job beside it was done in 3 s.

**Cause.** Such chunks wait on their home's own disk until they are proven. The home told of trouble only if a write failed, and not if it never ended.

**Fix.** A home that has such chunks to write or read back tells of trouble once its disk has not answered for 5 to 10 s, and its shards move.

**Cost.** Those shards begin again, which caused core-20. A home now bears a stall for longer as the repair goes on.
