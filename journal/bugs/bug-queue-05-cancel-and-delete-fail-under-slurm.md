# queue-05: `cancel` and `delete` fail under Slurm

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py::test_the_nodes_stay_until_the_end_of_their_job_is_confirmed`
- Found by: an independent test

**How it showed.** Under `trace.sbatch`, both took effect, but exited 1 and blamed etcd.

**Cause.** The script's `wait` hears of the end as soon as etcd has it, and the script then stopped the nodes. The other client is answered only once disks have noted it.

**Fix.** The script keeps the nodes for five more seconds, which is the longest that the coordinator holds a request. So too if the export fails, as it does when its job is deleted.

**Cost.** An allocation that fails lasts five seconds longer.
