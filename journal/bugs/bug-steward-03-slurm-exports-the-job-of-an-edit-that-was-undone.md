# steward-03: the Slurm script exports the job of an edit that was undone

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_a_job_that_was_edited_just_as_it_was_submitted_is_not_taken_for_the_first`
- Found by: an independent test (steward)

**How it showed.** The Slurm script exports another job than its job file describes, and exits 0.

The job file is edited while the allocation waits for a late machine, so the edited job is submitted. The allocation is cancelled as
soon as `status` shows that job. The edit is undone, and the same command is given again. It exports the edited job. In the control
the allocation is cancelled some seconds later, once the script has begun to wait.

Promises: P256 (a new job is traced if the job may have changed, and the earlier one is never exported in its place), P2.

**Cause.** deploy/trace.sbatch notes the id under the fingerprint that it took before waiting for the nodes. Only a second fingerprint,
after `submit` has returned, takes a false note back. Large seeds make both slow, and a note that was never confirmed is believed.

**Fix.** `submit` notes the id under the fingerprint of the very job that it sends. The script's second fingerprint is gone.

**Cost.** A copy of 0.12.0's script needs replacing, as its hidden option `--note-id` is now `--note-id-in`. That of 0.11.0 used neither.
