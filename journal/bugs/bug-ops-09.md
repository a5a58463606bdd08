# ops-09: the script gives up when a machine is late

- Class: other promise
- State: open
- Test: `tests/bugs/ops-09-slurm-script-gives-up-when-a-machine-is-late.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** If one machine's node starts 25 s late, the Slurm script does not trace a cancelled job anew: it fails, and exports nothing.

The job is cancelled in the first allocation, and the same command is submitted again. The script asks about the job as soon
as two nodes are ready. The moved cluster answers "still telling which jobs they hold" (exit 1) until all have come, which
is_gone takes for "not gone". cannot_end then waits, ignores how `wait` ended, and the last `wait` fails the allocation. A node that
needs that long to check its disk does the same, every time. In the control no machine is late, and a new job is exported.

Promise: P256 (a new job is traced if the old one failed, was cancelled or deleted), P56.

**Cause.** deploy/trace.sbatch goes on after `await_nodes 2`, though a moved cluster knows its jobs only when all nodes are ready;
is_gone reads exit 1 as an answer, and is not asked again after cannot_end.

**Fix.** None yet. The plan is to let `submit` be repeated under a key, and watch the cluster during the last wait.
