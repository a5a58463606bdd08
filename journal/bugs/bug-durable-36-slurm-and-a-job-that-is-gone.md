# durable-36: Slurm's script cannot trace a job file again once its job is gone

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py::test_a_job_that_the_cluster_no_longer_has_is_traced_anew`
- Found by: an independent tester of the operator's tools

**How it showed.** After the job was deleted, or the local disks were purged, every `sbatch` of that job file ended with "there is no job".

**Cause.** The script trusted the id that it had noted under the job's fingerprint.

**Fix.** It asks the cluster. If that denies the job, or has it as cancelled or failed, the script waits for all the nodes, asks again, and then submits it anew.

**Cost.** One `status` for each allocation.
