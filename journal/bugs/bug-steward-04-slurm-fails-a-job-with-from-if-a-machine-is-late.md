# steward-04: under Slurm, a late machine fails the allocation of a job with `from`

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_a_job_that_goes_on_from_another_waits_for_a_late_machine`
- Found by: an independent test (steward)

**How it showed.** Under Slurm, one late machine fails the allocation of a job that goes on from an earlier one.

The first allocation traces a job. The second, whose job names that one in `from`, has one machine of four start 45 s late. The
script exits 1 before it has submitted anything, though it means to give late machines two minutes. In the control no machine is late.

Promises: P255 (the command goes on from what was stored, on any machines), P13, P15.

**Cause.** deploy/trace.sbatch runs `fingerprint` as soon as two nodes are ready. That reads the earlier job, which the moved cluster
restores only once all nodes have come, or a minute has passed. The client gives up sooner, and `set -e` ends the script.

**Fix.** While nodes are missing, the script tries `fingerprint` again after exit 1, for four minutes at most.

**Cost.** With a late machine, a wind that cannot be reached ends the allocation that much later.
