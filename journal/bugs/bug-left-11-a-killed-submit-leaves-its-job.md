# left-11: a killed `submit` leaves its job

- Class: other promise
- State: open
- Test: `tests/bugs/left-11-a-killed-submit-leaves-its-job.py`
- Found by: a test of what the fix of [sim-07](bug-sim-07-a-submit-that-is-tried-again-leaves-two-jobs.md) leaves

**How it showed.** `submit` was killed while it waited for slow disks, before it had printed an id. Run again, it made a second job, and both were traced. Nothing is lost or wrong, and no numbered promise covers it.

**Cause.** Only the client withdraws a job that was never confirmed.

**Why it stays.** No protocol closes it. A client that is killed just before it prints the id has sent the same messages as one that is killed just after, whose job must be kept.
The window could be narrowed, if a job waited for its client's last word. But losing that word would then withdraw a job whose id was printed, which is worse than a spare job. That was not built.
