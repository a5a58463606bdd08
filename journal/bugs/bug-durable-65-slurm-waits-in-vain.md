# durable-65: Slurm's script waits for a job that can never go on, or starts no node

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_slurm.py::test_a_job_whose_seed_file_was_lost_with_etcd_is_traced_anew`
- Found by: an independent tester of the operator's tools

**How it showed.** After etcd's only disk was purged, a job with a seed file came back paused, and every allocation idled to its end. Under `sbatch --export=NAME=value` no node started.

**Cause.** The script traced anew only a job that was unknown, failed or cancelled. `srun` inherited the list of variables to export.

**Fix.** It also does if etcd has lost what the job needs, or another version began it. `srun` is given `--export=ALL`, which `test_variables_may_be_given_to_sbatch_by_name` shows.

**Cost.** None.

**Review.** At first the script asked only once, which could be before the job's reason was known. An independent tester met that in 13 of 21 allocations. It now watches the job for as long as it waits.
