# record-04: a deletion during a back-up erases the job from it

- Class: lost data
- State: open
- Test: `tests/bugs/record-04-a-deletion-during-a-back-up-erases-the-job-from-it.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** A job that is deleted while a back-up is being copied is erased from that back-up when it is opened, though all of it had been copied.

Promises: P186 and P253 (a back-up holds every job that was done before the copying began, even one that is deleted later).

Two of three folders have been copied, and so every chunk and a deed. The job is deleted, and the third folder is copied.
Opened with `move --backup`, the back-up has no such job, and its nodes remove the job's files from it.

**Cause.** the last folder has the deletion in `deleted.jobs`. `spread_burials` (src/store/regroup.cpp) gives it to all, also with `--backup`,
and `Worker::erase_deleted` (src/control/worker.cpp) obeys. Nothing tells a deletion during the copying from one before it.

**Fix.** None yet. The plan is to have `move --backup` obey only the deletions that every folder has noted.
