# many-03: small jobs spread over all nodes

- Class: other promise
- State: open
- Test: `tests/bugs/many-03-small-jobs-spread-over-all-nodes.py`
- Found by: an independent test of 0.16.0

**How it showed.** Eight jobs of one member each took far more packets between nodes than one job of the same eight members (P8, P25, P163). It was found on 128 nodes and more. The script shows it on 32, with pools of 4.

**Cause.** A job's width is the cluster's, whatever its work. `count_pools` makes no more pools than members, and deals out every seat. Shards, sums and tiles are divided by all nodes too, and every node starts every job.

**Why it is open.** No fix has been tried.
