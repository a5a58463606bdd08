# probe-06: a map waits for ever for a shard that has lost all its legs

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/recall_test.cpp`
- Found by: an independent test

**How it showed.** A job had a grid, and seeds in the order of their times. Some nodes restarted, and then lost their disks. With every node back and the cluster healthy, the job stood still until the test ended, once for 290 s (P12, P150). `status` showed no missing chunks, and blamed the node with the oldest particles. It ends without the grid, or if the disks are kept. 0.16.0 has it too.

**Cause.** In six stalled clusters, one or two shards with late releases had no chunk on any disk, and the others were 24 legs past the sums. The rest is from reading.
Such a shard stores its empty legs at once. If all their copies are lost while its home lives, `cover.reached` falls to 0, so `Homes::recall_to_hole` sees no hole. The hole would show with the shard's next leg, but the sums' limit holds that back. The sums need a recount, and `Recounts::is_due` waits until every shard has stored that leg.

**Fix.** Once a job with sums has stood still for 10 s, `Homes::recall_hindmost` sends the homes of each member's hindmost shards an order for the first leg that the catalog lacks. A home that has passed that leg goes back, and any other ignores the order. Remembering how far each shard had reached would be quicker, but a new coordinator would not know it.

The independent test's script depends on timing, and takes minutes, so a unit test replaces it. Its faults stalled a job for good in 2 of 4 runs without the fix, and in none of 4 with it. In the three of those that were watched, jobs stood for about 10 s seven times, and then went on.

**Cost.** Such a job still loses 10 s. A job with sums that stands still for another reason has the seeds of its hindmost shards fetched again, at intervals that double.
