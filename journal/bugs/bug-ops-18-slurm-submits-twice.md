# ops-18: the Slurm script submitted a job twice

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_a_job_that_was_taken_as_its_allocation_ended_is_not_submitted_again`
- Found by: an independent test (ops)

**How it showed.** An allocation ended just after the job was taken. The next submitted it again, and traced both.

**Cause.** The id was noted after `submit` and a second fingerprint.

**Fix.** `submit` writes the id to the script's file before it sends anything. If the job was not taken after all, the next allocation hears that, and submits anew. Letting the script choose the id was the other way, but an id used twice would have given another job's results.

**Cost.** A hidden option of `submit`.
