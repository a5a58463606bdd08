# sim-06: in a large cluster that is split three ways, the only side with room never leads

- Class: other promise
- State: open
- Test: `system/test_stalling_seeds.py`, expected to fail, with a story in `tests/sim/stories/open_bugs_test.cpp`
- Found by: the simulator, seed 1200019713

**How it showed.** Of 122 nodes, 120 have full disks and cannot hear the other two. One of the 120 hears nobody. None of this heals. The two could finish the job, but it stays paused, and names the full disks. Nothing is lost. It has not been tried on real processes.

**Cause.** Each side should get a turn to lead. A node takes one only after it has seen the same coordinator for a term of 2 s or more (`Election::reason_to_replace`). But between its looks at etcd it waits half a second for each node before it, and absent nodes come last: a minute, here. The two useless sides swap the lead about every half minute, so each look finds a new coordinator, and the term begins again.

The story shows this with 70 nodes, and passes with 14.

**Fix.** None yet. A node could look again when the term ends, as it does for a vigil that may have stopped. Looking every 5 s, as an experiment, gave the two nodes turns in the seed, but its job had not ended when the run was stopped at 146 s, so there may be a second cause. Any such fix changes elections in other partitions too, and etcd's load with thousands of nodes, which has not been measured.
