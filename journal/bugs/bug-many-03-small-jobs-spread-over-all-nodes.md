# many-03: small jobs spread over all nodes

- Class: other promise
- State: fixed
- Test: `tests/system/test_many_jobs.py`; `tests/sim/stories/sectors_test.cpp`
- Found by: an independent test of 0.16.0

**How it showed.** On 128 nodes, eight jobs of one member each took two to three times the packets of one job of the same eight members (P8, P25, P163). On 1,027, ten jobs of four members took over five times as long as one of forty.

**Cause.** A job's width was the cluster's, whatever its work. `count_pools` made no more pools than members, and dealt out every seat. Shards, sums and tiles were divided by all nodes too, and every node started every job.

**Fix.** A job is planned for the nodes that it can use, and runs on a sector of that many. Other nodes hear nothing of it. [The design](../sectors.md) has the costs, and the jobs that still take all nodes.
