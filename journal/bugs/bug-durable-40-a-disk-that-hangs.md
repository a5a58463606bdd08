# durable-40: copies on a disk that hangs count for ever

- Class: lost data
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.WhatADiskThatHangsHeldIsCopiedFromTheOther` and `Repair.CopiesOnADiskThatHangsDoNotCountUntilItAnswers`
- Found by: an independent tester of the core

**How it showed.** Just after a job was done, one holder's reads and syncs stopped returning, though the node lived. Two minutes later half of the chunks were on only one disk that could be read. The job was `done`, and nothing was being copied.

**Cause.** Only a read that returned an error made a chunk stop counting. The scrub waited behind the read that hung, and third copies were asked of the same holder again and again.

**Fix.** The store watches every call to its disk. After a minute with no answer it reports a fault, and its chunks as copies that can be asked for but do not count. So they are made again elsewhere. They count again with the first answer.

**Cost.** A done job shows as `repairing` while a filesystem that most nodes share stalls for over a minute. An idle node wakes once more in 5 s.
