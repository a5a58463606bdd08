# seventh-03: opening a back-up erases a job that was deleted during the copying, if a node was paused at the deletion

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_keeps_a_job_whose_holder_was_copied_and_then_away_at_its_deletion`
- Found by: an independent test (seventh)

**How it showed.** A job that is deleted after its files were copied is erased from the back-up, if the copied node pauses at that moment.

The job has three copies, so the first folder that is copied has all of it. Its node is paused while the job is deleted, and wakes
after eight seconds. It notes the deletion, the cluster is healthy again, and the other folders are copied. Opened with
`move --backup`, the back-up has no such job, and its nodes remove the job's files. Nothing says so. In the control nothing pauses.

Promises: P186, P253. docs/moving.md now excepts this case, but a promise is never withdrawn.

**Cause.** keep_done_jobs (src/store/regroup.cpp) gives no say to a disk that is not in the deletion's roll, though its node has since
come back and noted the deletion. Where it cannot tell, it chooses to erase.

**Fix.** The fix of second-01 is undone, since a lost job is worse than a revived one.

**Cost.** second-01 is open again.
