# seventh-01: opening a back-up erases a job that was deleted during the copying, if nodes stopped within 5 s of the deletion

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_keeps_a_job_whose_holder_was_copied_and_then_away_at_its_deletion`
- Found by: an independent test (seventh)

**How it showed.** A job that is deleted after its files were copied is erased from the back-up, if the copied nodes stop just afterwards.

Two of three folders have been copied, and so every chunk and a deed. The job is deleted while all three nodes are present, and all
note it. The two nodes are then stopped, and the third folder is copied. Opened with `move --backup`, the back-up has no such
job, and its nodes remove the job's files. In the control the two are stopped seven seconds later.

Promises: P186, P253; docs/moving.md excepts only a node that "was away at the deletion".

**Cause.** Papers::set_roll (src/store/papers.cpp) writes a new roll for 5 s after a deletion, and rolls_in keeps only the last.
So keep_done_jobs (src/store/regroup.cpp) gives no say to folders whose nodes did note the deletion.

**Fix.** The fix of second-01 is undone, since a lost job is worse than a revived one.

**Cost.** second-01 is open again.
