# ops-09: the Slurm script failed on a cancelled job if a machine was late

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_a_lost_job_is_traced_anew_though_the_cluster_cannot_tell_at_first`
- Found by: an independent test (ops)

**How it showed.** With one node 25 s late, the job was not traced anew, and nothing was exported.

**Cause.** The script took exit 1 of `status` to mean that the job was there.

**Fix.** It asks until the cluster can tell. After two minutes it forgets the nodes that have not come.

**Cost.** None.
