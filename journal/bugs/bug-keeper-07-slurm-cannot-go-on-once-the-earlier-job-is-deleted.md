# keeper-07: a job with `from` cannot be resumed once the earlier one is deleted

- Class: other promise
- State: open
- Test: `tests/bugs/keeper-07-slurm-cannot-go-on-once-the-earlier-job-is-deleted.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** Row known-63. Under Slurm, a job that goes on from an earlier one can never be resumed once that one is deleted.

The manual says that the earlier job may be deleted after submission, and the script that it is "kept until you delete it". The
later job has its own seeds. But each further allocation exits 2 at once, so it is never finished or exported. The control keeps
the earlier job.

Promises: P255 (the same command goes on from what was stored), P126.

**Cause.** deploy/trace.sbatch finds its job only by `fingerprint`, and print_fingerprint (src/cli/jobs.cpp) reads the earlier job again.

**Fix.** None yet. The plan is to find the job without reading the earlier one again.
