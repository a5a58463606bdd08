# store-17: scattered damage in a long job stalls the cluster

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/catalog_test.cpp`, `CatalogTest.AHundredThousandHolesInOneCopyTakeLittleWork`
- Found by: an independent test (store)

**How it showed.** Scattered damage in ONE copy of a job with many legs is never mended, and coordinators keep deposing each other.

A job has 40,000 legs. About every other chunk in one node's file is damaged, and the node restarts. Whichever node is coordinator then
spends seconds on each report of that shard, is taken for dead, and is replaced. In one run nothing was mended in 270 s, and 3 of 9
other jobs were refused for "too few nodes". In the control as many chunks are damaged, but side by side, and are mended within seconds.

Promises: P12, P32, P33, P15.

**Cause.** Holes split a shard into thousands of holdings. The coordinator compared each with all the others, and walked them all for each stretch of legs.

**Fix.** It sorts them, compares only those that meet at a leg, and sweeps over them once.

**Cost.** None.
