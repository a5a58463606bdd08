# core-05: a job with a grid deadlocks at 1,024 shards a node

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/headway_test.cpp::AJobWithAGridEndsThoughItsShardsMustWaitForHomes`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** 2,046 shards and 4 sum shards on two nodes stopped for good at leg 24. promises-09 has the same cause.

**Cause.** Shards with homes waited for sums, sums waited for the shards without, and those waited for a place.

**Fix.** While a shard waits for a place, particles do not wait for sums. Sum shards have places of their own, and once one of a member's has a home, so do the rest.

**Cost.** Sums that run over 48 legs ahead are counted again, as when shards take turns for memory.
