# core-50: recounts crawl if a job has far more particles than the nodes have room for

- Class: other promise
- State: fixed: the legs are no longer spoilt, and waves do not wait for the beat
- Test: `tests/system/test_recounts.py::test_grids_are_counted_again_in_time_with_very_little_memory`, `tests/system/test_tuning.py::test_shards_that_take_turns_through_many_legs_are_not_counted_again`
- Found by: the simulator, in seeds 3000074020287 and 1000075001439, which fail in 0.7.0 too

**How it showed.** A job with grids had 2,277 shards, on three nodes with as little as 1 KiB for particles. After some faults, each of its 26 legs was counted again, in 229 s. That exceeds the hour which such a seed is allowed. In a build with more patience it ended after 101 minutes, with the right results. In the second seed a leg took one second, and members that began after all faults had ended were counted again too.

**Cause.** A leg is counted again in waves that fit an eighth of `--particle-memory`, here one shard for each node. Each wave waits for two surveys of the nodes, some 0.3 s, however little work it is.

The legs were spoilt by no fault. Shards that take turns cannot wait for sums, so the first runs through the whole job while no leg can close. A sum shard turned away all sums beyond its 48th open leg, however few their cells.
That is also why [the promise check](../promise-checks-of-0.9.0.md) saw some 170 recounts.

**Fix.** A sum shard takes such sums until it holds half a million cells. A job of 200 legs went from 152 recounts to at most three, and the second seed ends after 41 s, where it had not after 193.
The coordinator also surveys again at once during the first beat of a wave. By itself that took a leg of that seed from 1.2 s to 0.37.

**Larger grids** still had their later legs counted twice, 76 times in one review's job. A larger bound would only move that. Now a job that does not fit when it is submitted goes in rounds, of as many legs as a sum shard is sure to hold.
Its shards stop at the round's end, and go on from their checkpoints once its sums are stored. The new case in `test_recounts.py` went from 18 recounts, and 60% of its steps repeated, to none; and from 32 s to 9, in single runs on a busy machine.

**Cost.** Each round seeds its shards again, and waits a few heartbeats. Legs are still counted twice if it is other jobs or lost nodes that make the shards take turns.
