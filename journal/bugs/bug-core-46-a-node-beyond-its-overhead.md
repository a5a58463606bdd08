# core-46: large meshes, grids and numbers of shards take a node beyond its overhead

- Class: other promise
- State: open for shards and packed cells. A mesh now counts as field memory
- Test: `tests/system/test_memory.py::test_a_home_of_many_sum_shards_keeps_to_its_overhead`, `tests/system/test_memory.py::test_a_large_mesh_counts_as_field_memory`, `tests/system/test_memory.py::test_a_coordinator_of_very_many_shards_keeps_to_its_overhead` (expected to fail)
- Found by: an independent review of the documents against the list of promises

**How it showed.** The overhead's parts, at their bounds, add up to more than is stated. These are the peaks of real one-thread nodes, without their workers, in MiB. No job failed.

| One job | Allowed | 0.7.0 | Now |
|---|---|---|---|
| A record at every step, States of 64 KB, or 2 million seed rows, while nodes were paused | 149 | 44, 66, 79 | |
| A grid for each of 16 members | 165 | 250 | 137 |
| A grid in 32 sum shards | 181 | 219 | 124 |
| 300,000 shards, on the coordinator | 149 | 412 | the same code |
| A mesh of 5.8 million points | 151 | the same code | 360 |

**Cause.** Each sum shard had 12 MiB for cells that are not yet packed, however many shared a node. And three things grow with the job and count against neither flag: a mesh, the coordinator's entries for shards, and packed cells.

**Fix.** A job's sum shards on one node now share those 12 MiB. Beyond its first 16 MiB, a mesh now comes out of the wind's cache, and `submit` refuses one whose reading would not fit `--field-memory`.
That refuses some sound jobs, but the default now grows with the machine. The reading's second copy now comes out of the caches of other jobs that run meanwhile, down to an eighth of the memory, and their spare pages go back to the system.
Several meshes that each fit, but not together, are still all read. No test measures a node's peak with a mesh beside other jobs.

The coordinator's entries for shards are now smaller, and it drops those for homes once a job has ended. With 150,000 shards on four nodes it still peaks at 159 MiB, where 133 are allowed.

The rest is open. To refuse a job for its shards would not bound the coordinator, which keeps entries for every stored job. Keeping those, or packed cells, on disk is a new design.

**Cost.** The ensemble with grids took 20 s for 14, in single runs on a busy machine. For the rest, allow what [cluster.md](../../docs/cluster.md#memory) lists on top of the overhead.

**Measured again** on 0.12.0, with 150,000 shards on four nodes: the coordinator peaked at 190 MiB, and the others at 97 to 100, from 17 when idle. So coordinating takes about 640 bytes a shard, and every node about 1,100 bytes for each chunk that it holds. By reading, a third of the former is what `Homes` and `Copies` keep of finished shards. To drop that would not be enough, and was not tried.
