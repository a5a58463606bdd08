# ops-05: a moved cluster is healthy, with no jobs, while their holders are away

- Class: wrong answer
- State: open
- Test: `tests/bugs/ops-05-healthy-with-no-jobs-while-a-move-gathers.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** A moved cluster says `healthy: true`, `chunks_missing: 0` and "No jobs." while every holder of its results is still away.

After `move --nodes 6`, only the three new machines have started. `status` lists three nodes, none absent, no job and no warning,
and `tidewright_cluster_healthy` is 1. At that very time `status ID` says "the nodes are still telling which jobs they hold".
It stays healthy if the others never come. The control starts all six: then healthy comes only with the job.

Promise: P175, P212 (0 if a count of chunks is unknown), P213 (counts are null until counted), P50 (the absent nodes).

**Cause.** Desk::cluster (control/coordinator/desk.cpp) tells of trouble only if a deed has been seen. It ignores
outlook_.gathering and the move's count of nodes, and Health::of (control/health.cpp) finds nothing wrong with no jobs.

**Fix.** None yet. The plan is to keep the expected nodes on the disks, and warn until each has come or is forgotten.
