# noted-04: a job that went on forgot dropped seeds

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_every_job_of_a_chain_knows_what_is_outside`
- Found by: a reading of the limits that the journal had recorded

**How it showed.** The cell of a seed that the first job dropped was NaN in one long job, and 0 in a second job.

**Cause.** A dropped seed has no track, and an export had nothing else.

**Fix.** That of air-05. An export of 0.16.0 lacks the attribute; export its job again, or go on from the id.
