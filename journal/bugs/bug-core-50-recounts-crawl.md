# core-50: recounts crawl if a job has far more particles than the nodes have room for

- Class: other promise
- State: open
- Test: `tests/system/test_failing_seeds.py::test_grids_are_counted_again_in_time_with_very_little_memory` (expected to fail)
- Found by: the simulator, in seeds 3000074020287 and 1000075001439, which fail in 0.7.0 too

**How it showed.** A job with grids had 2,277 shards, on three nodes with as little as 1 KiB for particles. After some faults, each of its 26 legs was counted again, in 229 s. That exceeds the hour which such a seed is allowed. In a build with more patience it ended after 101 minutes, with the right results. In the second seed a leg took one second, and members that began after all faults had ended were counted again too.

**Cause.** A leg is counted again in waves that fit an eighth of `--particle-memory`, here one shard for each node. Each wave waits for two surveys of the nodes, some 0.3 s, however little work it is. Why every leg was spoilt was not traced; homes that lack room are a known cause.

**Fix.** None was tried. Larger waves would exceed the memory, and a wave that does not wait could begin before the last has gone.

**Cost.** Time only, and the job keeps moving. Raise `--particle-memory`.
