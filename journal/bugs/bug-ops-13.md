# ops-13: the script waits for ever for a lost task

- Class: hang or crash
- State: open
- Test: `tests/bugs/ops-13-slurm-script-waits-for-ever-for-lost-tasks.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** On two machines, the job does not outlive the loss of the first one's task: the script waits until the allocation's time is up.

Each machine has 16 cores, and so two nodes. The task on n1 is killed. It had the only member of etcd, nothing starts it again,
and the script's `wait` lasts for ever, holding both machines. Either going on or ending with an error would do, since the next
allocation resumes the job. The control kills the task on n2, and the job is exported.

Promise: P257 (the job outlives a lost task), P56.

**Cause.** deploy/trace.sbatch gives etcd one member on fewer than three machines, does not restart a lost task, and no longer looks
at srun or at etcd once it has reached `wait`.

**Fix.** None yet. The plan is to let `submit` be repeated under a key, and watch the cluster during the last wait.
