# keeper-07: a job with `from` cannot be resumed once the earlier one is deleted

- Class: other promise
- State: fixed
- Test: `tests/system/test_earlier_ends.py`, `test_a_fingerprint_outlasts_the_earlier_job_and_still_sees_changes`
- Found by: an independent test (keeper)

**How it showed.** Row known-63. Under Slurm, a job that goes on from an earlier one can never be resumed once that one is deleted.

The manual says that the earlier job may be deleted after submission, and the script that it is "kept until you delete it". The
later job has its own seeds. But each further allocation exits 2 at once, so it is never finished or exported. The control keeps
the earlier job.

Promises: P255 (the same command goes on from what was stored), P126.

**Cause.** The script knows its job by a fingerprint, which read the earlier job again.

**Fix.** The fingerprint keeps the earlier job's last records in `STATE/earlier`, and reads those from then on. Going by the text of the job file instead would have missed a changed wind or physics.

**Cost.** One record for each trajectory stays in that folder until it is removed.
