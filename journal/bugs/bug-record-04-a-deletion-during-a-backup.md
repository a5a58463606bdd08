# record-04: a deletion during a back-up erased the job from it

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_keeps_a_job_that_was_deleted_while_it_was_copied`
- Found by: an independent test (record)

**How it showed.** All the job's chunks had been copied when it was deleted. The opened back-up erased them.

**Cause.** As in keeper-01.

**Fix.** That of keeper-01.

**Cost.** None besides.
