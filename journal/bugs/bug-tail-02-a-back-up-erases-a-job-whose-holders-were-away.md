# tail-02: opening a back-up erases a job that was deleted during the copying, if its holders were away at the deletion

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_keeps_a_job_whose_holder_was_copied_and_then_away_at_its_deletion`
- Found by: an independent test (tail)

**How it showed.** Opening a back-up erases a job that it holds whole, if its holders were copied before its deletion, and were down during it.

The job is done before the copying begins. The folders of all nodes that have any file of it are copied, and those nodes go down.
The job is deleted, and the other folders are copied. `move --backup` says nothing of the job, and the nodes then remove its last
copies. In the control the holders stay up.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one deleted once its files were copied).

**Cause.** since the fix of second-01, keep_done_jobs (src/store/regroup.cpp) gives no say to a folder whose disk is not on the
deletion's roll. Such a folder is the same whether it was copied before the deletion or after.

**Fix.** The fix of second-01 is undone, since a lost job is worse than a revived one.

**Cost.** second-01 is open again.
