# store-17: scattered damage in a long job stalls the cluster

- Class: hang or crash
- State: open
- Test: `tests/bugs/store-17-scattered-damage-stalls-the-cluster.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** Scattered damage in ONE copy of a job with many legs is never mended, and coordinators keep deposing each other.

A job has 40,000 legs. About every other chunk in one node's file is damaged, and the node restarts. Whichever node is coordinator then
spends seconds on each report of that shard, is taken for dead, and is replaced. In one run nothing was mended in 270 s, and 3 of 9
other jobs were refused for "too few nodes". In the control as many chunks are damaged, but side by side, and are mended within seconds.

Promises: P12, P32, P33, P15.

**Cause.** the holes split the shard into thousands of holdings. Catalog::replace compares each with all others, and Catalog::advance
(src/control/coordinator/catalog.cpp) walks all of them for each stretch, in refresh() and in stretches(), on the coordinator's loop.
Each chunk that is mended has the whole shard reported again.

**Fix.** None yet. The plan is to make the catalog's update linear in a shard's holdings.
