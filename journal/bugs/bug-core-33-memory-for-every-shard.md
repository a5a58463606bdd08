# core-33: the coordinator keeps 290 bytes for each shard of every job

- Class: other promise
- State: fixed
- Test: `tests/system/test_memory.py::test_shards_that_have_not_begun_take_no_memory`
- Found by: an independent tester of the core

**How it showed.** Three jobs of 1.9 million shards were submitted and cancelled before they stored anything. A coordinator that was allowed 179 MiB took 1,585, and so did its successors.

**Cause.** `Catalog`, `Homes` and `Copies` each had an entry for every shard, whatever the job's state.

**Fix.** They keep their entries in pages of 1,024, each made when one of its shards is first dealt out or stored.

**Cost.** None, and nothing more is refused. Shards that have begun cost what they did, as the index of stored chunks does; docs/cluster.md now says so.
