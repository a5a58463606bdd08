# core-45: slow jobs never end if half of the nodes are deaf for good

- Class: hang or crash
- State: open
- Test: `tests/system/test_failing_seeds.py::test_slow_jobs_end_on_the_half_of_a_cluster_that_is_not_deaf` (expected to fail)
- Found by: the simulator, in seed 3000072000072

**How it showed.** Two of four nodes heard no other node, but reached etcd. One of them took the lead every half minute. A job whose steps took half a second had not ended after 100 minutes. Nothing was lost or wrong.

**Cause.** Half of the nodes are no majority, so the deaf ones keep trying whether they reach more. By the log, particles start again at each such turn. That was not traced further.

**Fix.** None has been tried yet. A side that has found itself the smaller could wait longer each time, or a home could keep its particles through a short turn.

**Cost.** Such a job ends only once the deaf nodes are mended or stopped.
