# steward-06: the Slurm script cannot trace a job anew from the ends that it kept

- Class: other promise
- State: fixed
- Test: `tests/system/test_earlier_ends.py`
- Found by: an independent test (steward)

**How it showed.** The Slurm script cannot trace a job anew from the ends that it kept, though the manual lets the user delete the earlier job.

A job goes on from an earlier one, which is then deleted, since "`earlier/` keeps the ends of the jobs that `from` names". The later
job is cancelled. The same command says that the job is traced anew, and then exits 2, as it does ever after. No command can use the
kept ends, so the earlier job must be traced again too. The control keeps the earlier job.

Promise: P256 (the script traces a new job if the old one failed, was cancelled or deleted, or if its inputs have changed).

**Cause.** the fix of keeper-07 gave --keep-ends only to `fingerprint`. `submit` (src/cli/jobs.cpp) still reads from the cluster.

**Fix.** `submit` and `fingerprint` read a job in one way, and the script gives both its kept ends.

**Cost.** None.
