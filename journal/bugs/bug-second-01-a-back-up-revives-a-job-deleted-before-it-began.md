# second-01: opening a back-up revives a job that was deleted before it began, while a node was down

- Class: wrong answer
- State: open
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_does_not_revive_a_job_from_a_node_that_was_away_at_its_deletion`, expected to fail
- Found by: an independent test (second)

**How it showed.** A job that was deleted before a back-up began is back once that is opened, if one node was down at the time.

One of four nodes is down. `delete` exits 0, and the three others note it and free their disks. Later all four folders are
copied, and opened with `move --backup --data`. That strikes the deletion from all three notes, and the job is listed, traced
again and served. In the control the node goes down just after the deletion.

Promises: P45, P144, P196 (a job stays deleted while any node's note survives), P252 (an old folder is told of every deletion).

**Cause.** The fix of keeper-01 took any folder that still had the job for one that was copied before the deletion.

**Fix.** None. `move` no longer heeds what follows, because it erased jobs from back-ups (seventh-01, seventh-03, tail-02). The notes are still written.

**What was tried.** The first three living nodes note, beside each deletion, which disks were in the cluster, and again if that changes within 5 s. Such a disk would have noted the deletion, so a copy of it without the note is older. Any other folder has no say.

Keeping only jobs that are whole was rejected: in a small cluster the one absent node holds everything. So were the files' times, which change whenever a back-up is copied again.
One case cannot be told by any program: an absent node's folder is the same whether it was copied before the deletion or after. The deletion then holds.

**Cost.** `deleted.jobs` has a second kind of line, which earlier versions pass over: 8 bytes for each node, on three nodes, until the file has 16 MiB.
A deletion without such a line, as 0.11.0 wrote them, is still taken back. So is one that a living node could not note, as on a hung disk. `move` says so.
