# probe-06: a map waits for ever for a shard that has lost all its legs

- Class: hang or crash
- State: open
- Test: `tests/bugs/probe-06-a-map-waits-for-ever-for-a-shard-that-lost-all-its-legs.py`
- Found by: an independent test

**How it showed.** A job had a grid, and seeds in the order of their times. Some nodes restarted, and then lost their disks. With every node back and the cluster healthy, the job stood still until the test ended, once for 290 s (P12, P150). `status` showed no missing chunks, and blamed the node with the oldest particles. It ends without the grid, or if the disks are kept. 0.16.0 has it too.

**Cause.** In six stalled clusters, one or two shards with late releases had no chunk on any disk, and the others were 24 legs past the sums. The rest is from reading.
Such a shard stores its empty legs at once. If all their copies are lost while its home lives, `cover.reached` falls to 0, so `Homes::recall_to_hole` sees no hole. The hole would show with the shard's next leg, but the sums' limit holds that back. The sums need a recount, and `Recounts::is_due` waits until every shard has stored that leg.
