# A small job does not wait for a large one

Jobs share each node's threads evenly, by time served. That had never been measured. `bench/run jet --fault small-job` now times a small job alone,
and again once the large one has stored something.

| 32 nodes, a shared machine, one run each; seconds | Alone | Behind the jet | Behind `marrowfield` |
|---|---|---|---|
| 10,000 particles in the vortices (the benchmark's) | 0.47 | 0.98 | |
| 1,000 particles in wind files, for 12 hours | 0.57 | 0.94 | 2.48 |
| 1,000 particles in the jet | 0.79 | 0.52 | 1.68 |
| The double gyre example | 0.59 | 1.08 | 1.64 |

The large jobs took 13 to 21 s, and none was half done when its small ones ended. On 4 nodes of 8 threads the first row was 0.23 and 0.37 s. Nothing needed mending.

**What the large job pays.** Three small jobs made `marrowfield` load the field 2.4 times instead of 2.1. When the first job on files starts, or the last one ends, the brick cache changes size and starts afresh.
