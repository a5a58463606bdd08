# core-47: a long repair copies the same chunks to node after node

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp`, `Headway.ASlowRepairCopiesEachChunkOnce`
- Found by: an independent tester of the core

**How it showed.** One of six nodes was lost, with 347 MiB of done jobs. The others had room for 530, and links of 40 Mbit/s. Repair wrote 515 MiB and filled them all. 68 jobs stayed `repairing` with one copy, and `submit` was refused.

**Cause.** The coordinator names another target every 5 seconds, in case the last cannot be reached. It did so too for an order that only waited in its source's queue, and the source carried out every one. A job whose copies waited for 45 seconds was also taken for stuck, and traced again.

**Fix.** The source keeps one order for a shard, whatever the target, and drops it if the coordinator stops repeating it. It does not send a chunk that is on its way to another node. A done job is not stuck while other jobs' shards are getting their copies.

**Cost.** An order has one more byte, in protocol /17. A done job's shard that really cannot be copied is traced again only once no other repair has moved for 45 seconds, which a node that keeps restarting could put off. A few chunks may still get a third copy: 7 of 1,544 in the test, where 394 did. Copies that earlier versions made in this way are not removed.

**Review.** An independent tester saw 247 MiB written for 244 lost. At first a running job was not stuck either while others were repaired, and so waited 300 s for them, where 0.7.0 took 60. That was undone, and `Headway.AndARunningJobDoesNotWaitForItsEnd` shows it.
