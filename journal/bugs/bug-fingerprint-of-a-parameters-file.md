# fingerprint: a Slurm job was traced anew once a file that its parameters name had appeared

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_a_job_is_traced_anew_only_if_every_copy_of_its_seeds_is_lost`
- Found by: that test, before any release

**How it showed.** The next allocation submitted the job again, beside the old one.

**Cause.** To spare them from outputs, a job lists the existing files that its parameters name. The fingerprint covered that list.

**Fix.** It leaves the list out. The parameters, the wind and the seeds are covered by themselves.

**Cost.** None.
