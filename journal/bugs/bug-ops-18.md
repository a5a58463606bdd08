# ops-18: the script submits a job twice if an allocation ends just after the first

- Class: other promise
- State: open
- Test: `tests/bugs/ops-18-slurm-script-forgets-a-job-that-it-submitted.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** If an allocation ends just after the job was taken, the next one submits it a second time, and traces both without a word.

The script notes the job's id only after `submit` has returned and it has read all the job's inputs once more. With a large
seed file or many wind files, that is long. Here the allocation is cancelled as soon as `status` shows the job. The same
command then starts from nothing, and the first job, which nobody knows of, goes on beside it and takes half of the cores and
as much room again. The control cancels the allocation once the script has begun to wait.

Promise: P255 (the same command goes on from what was stored).

**Cause.** deploy/trace.sbatch writes STATE/submitted/FINGERPRINT after the second `fingerprint`, and `submit` has no way to be
given an id, or to be repeated safely.

**Fix.** None yet. The plan is to let `submit` be repeated under a key, and watch the cluster during the last wait.
