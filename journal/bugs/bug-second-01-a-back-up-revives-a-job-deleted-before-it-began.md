# second-01: opening a back-up revives a job that was deleted before it began, while a node was down

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_moving_safely.py`
- Found by: an independent test (second)

**How it showed.** A job that was deleted before a back-up began is back once that is opened, if one node was down at the time.

One of four nodes is down. `delete` exits 0, and the three others note it and free their disks. Later all four folders are
copied, and opened with `move --backup --data`. That strikes the deletion from all three notes, and the job is listed, traced
again and served. In the control the node goes down just after the deletion.

Promises: P45, P144, P196 (a job stays deleted while any node's note survives), P252 (an old folder is told of every deletion).

**Cause.** The fix of keeper-01 took any folder that still had the job for one that was copied before the deletion.

**No program can tell.** Take a node X that is down, and these two histories:

1. The job is deleted. Then X's folder is copied, and then the others.
2. X's folder is copied. Then the job is deleted, and then the others are copied.

X writes nothing while it is down, and no node knows that it is being copied, so both back-ups have the same bytes. `test_a_backup_keeps_a_job_whose_holder_was_copied_and_then_away_at_its_deletion` shows that.
P45 wants the job gone from the first, and P186 wants it whole in the second. No program that opens a back-up can give both. `move --backup` keeps the job and names it, since a job can be deleted again, and an erased one cannot be had back.

**What was tried.** Three nodes noted, beside each deletion, which disks were in the cluster, and any other folder had no say. That chose the first history, and erased jobs from back-ups (seventh-01, seventh-03, tail-02). 0.12.0 still wrote those lines in `deleted.jobs`, and every version passes over them.

Keeping only jobs that are whole was rejected: in a small cluster the one absent node holds everything. So were the files' times, which change whenever a back-up is copied again.
To have `delete` wait for every holder would break P45's "even one that was away".

**Fix.** The program no longer chooses: it names the job, and exits 2 until it is given `--keep` or `--drop`. [The design](../independent-back-ups.md).
