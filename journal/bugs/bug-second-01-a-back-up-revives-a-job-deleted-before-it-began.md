# second-01: opening a back-up revives a job that was deleted before it began, while a node was down

- Class: wrong answer
- State: open
- Test: `tests/bugs/second-01-a-back-up-revives-a-job-deleted-before-it-began.py`, expected to fail
- Found by: an independent test (second)

**How it showed.** A job that was deleted before a back-up began is back once that is opened, if one node was down at the time.

One of four nodes is down. `delete` exits 0, and the three others note it and free their disks. Later all four folders are
copied, and opened with `move --backup --data`. That strikes the deletion from all three notes, and the job is listed, traced
again and served. In the control the node goes down just after the deletion.

Promises: P45, P144, P196 (a job stays deleted while any node's note survives), P252 (an old folder is told of every deletion).

**Cause.** keep_done_jobs (src/store/regroup.cpp) takes one stale deed and one file of chunks for a deletion during the copying.

**Fix.** None yet. The plan is to tell a deletion during the copying from an earlier one.
