# sim-13: a coordinator of ten jobs loses all its nodes for minutes

- Class: other promise
- State: fixed
- Test: `tests/system/test_stalling_seeds.py`, `test_a_coordinator_of_ten_jobs_keeps_its_nodes`
- Found by: the simulator, seed 1000270154686 on c9669487

**How it showed.** 134 nodes had ten jobs with grids. The last fault ended at 12 s. From 30 s to 183 s the coordinator reached no other node, so the jobs stayed paused. Nobody replaced it until 190 s. No result was wrong. It has not been seen on real processes.

**Cause.** Not found. One guess is that its pulses filled its links.

**Fix.** The guess was right: it is [edge-01](bug-edge-01-pulses-queue-on-the-coordinators-link.md).
