# durable-30: lost shards that share a hash are not traced again

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/catalog_test.cpp`, `Catalog.EveryLostShardOfADoneJobCanBeProven`; `tests/unit/control/deeds_test.cpp`, `Repair.EachOfVeryManyShardsHasItsOwnProofInTheRegistry`
- Found by: an independent review of the fix of durable-27

**How it showed.** By reading, and in the coordinator's catalog: of 65,537 shards that have lost every copy, the first and the last could not be given an order. Two real nodes take too long
over so many shards for a test.

**Cause.** The fix of durable-27 brought this. The hashes that prove a shard went into one write to etcd, so above 65,536 shards several shared a sum. If two of those had lost
their last legs, neither could be proven, and neither was traced.

**Fix.** Each shard has its own hash. They go to etcd in pieces and with a checksum, as a definition does, and the job becomes done with the last piece. Above a million shards each is cut to 32 bits, so that a deed fits in a frame.

**Cost.** A new key in etcd, `data/<job>/ends/`, which is written from the deeds for jobs of 0.5.0. One more write for each 65,536 shards before "done".
