# second-03: `move --backup` without `--data` erases a job that was deleted during the copying

- Class: lost data
- State: open
- Test: `tests/bugs/second-03-a-back-up-opened-without-data-erases-a-job.py`, expected to fail
- Found by: an independent test (second)

**How it showed.** `move --backup` without `--data` is accepted, and the nodes then erase a job that the back-up holds whole.

Two of three folders are copied, the done job is deleted, and the third is copied. The copies are opened where they lie, as the
refusal of folders on other mounts advises. In the control the job is deleted just after the third folder was copied.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one that is deleted later).

**Cause.** move_cluster (src/deploy/move.cpp) reaches keep_done_jobs only with `--data`, and neither refuses nor warns without it.

**Fix.** None yet. The plan is to refuse `--backup` without `--data`.
