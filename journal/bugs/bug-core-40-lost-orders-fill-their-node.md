# core-40: a job of very many shards can stand still for good

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/jobs_test.cpp`, `Jobs.OrdersThatWereLostAreGivenAgainThoughTheyFilledTheirNodes`
- Found by: the simulator, in seeds 3000071060022 and 3000071060294

**How it showed.** After a restart, a job with over 1,024 shards for each node stayed `running`, and no node had a shard.

**Cause.** A node is given 1,024 shards at most, and orders that are on their way count. Orders that were lost went on counting, so there was no room to give them again.

**Fix.** An order that is found to be lost is withdrawn first.

**Cost.** None.
