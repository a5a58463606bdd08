# keeper-01: opening a back-up erases a job that was deleted during the copying

- Class: lost data
- State: open
- Test: `tests/bugs/keeper-01-opening-a-back-up-erases-a-job-that-it-holds.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** Opening a back-up erases a job that it holds whole, if that job was deleted before the last folder had been copied.

The job is done before the copying begins. Two of three folders are copied, the job is deleted by mistake, and the third is
copied. The back-up has two whole copies of the job. `move --backup` spreads the third folder's note of the deletion, and the
nodes then remove those last copies. In the control the job is deleted just after the third folder was copied.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one that is deleted later).

**Cause.** spread_burials (src/store/regroup.cpp) and the nodes obey every note in `deleted.jobs`. `--backup` only skips
check_stopped (src/deploy/move.cpp), and nothing says which jobs are about to be erased.

**Fix.** None yet. The plan is to have `move --backup` obey only the deletions that every folder has noted.
