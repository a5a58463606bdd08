# durable-30: lost shards that share a hash are not traced again

- Class: hang or crash
- State: open
- Test: `tests/unit/control/catalog_test.cpp`, `Catalog.EveryLostShardOfADoneJobCanBeProven`, whose last check is expected to fail

**How it showed.** By reading, and in the coordinator's catalog: of 65,537 shards that have lost every copy, the first and the last cannot be given an order. Two real nodes take too long
over so many shards for a test, in 0.4.0 as now.

**Cause.** The fix of durable-27 brought this. The hashes that prove a shard go into one write to etcd, so above 65,536 shards several share a sum. If two of those have lost
their last legs, neither can be proven, and neither is traced.

**Fix.** None yet. The old bug was worse, since it served wrong records, so that fix stays. The hashes could go in pieces, as a definition does.

**Cost.** None.
