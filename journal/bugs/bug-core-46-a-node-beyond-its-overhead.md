# core-46: large meshes, grids and numbers of shards take a node beyond its overhead

- Class: other promise
- State: open
- Test: `tests/system/test_memory.py::test_a_home_of_many_sum_shards_keeps_to_its_overhead`, `tests/system/test_memory.py::test_a_node_with_a_large_mesh_keeps_to_its_overhead` (expected to fail)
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

**Fix.** A job's sum shards on one node now share those 12 MiB. The rest is open. Every node needs the whole mesh to place a particle, so to count it against `--field-memory` would refuse sound jobs, and to load it in parts is a new design. So is keeping the coordinator's entries, or packed cells, on disk.

**Cost.** The ensemble with grids took 20 s for 14, in single runs on a busy machine. For the rest, allow what [cluster.md](../../docs/cluster.md#memory) lists on top of the overhead.
