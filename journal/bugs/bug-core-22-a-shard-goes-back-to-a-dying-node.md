# core-22: a shard is given again and again to a node that keeps dying

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.ACoordinatorThatKeepsDyingAsItChecksItsDiskHoldsNoneUp`
- Found by: a developer, while testing the fix of durable-45

**How it showed.** In the simulator, with one seed in eight and the faults of durable-45, a repair never ended. One shard went back to the same node
at each of its starts.

**Cause.** A node that has started anew has no shards, so it is the least loaded, and nothing was remembered of a shard's last home.

**Fix.** A shard that the same node has lost twice running goes to another, if there is one.

**Cost.** Four bytes for each shard that has begun. Two such nodes could still pass a shard between them.
