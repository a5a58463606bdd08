# steward-16: `submit --key` beside a woken coordinator prints the id of a deleted job

- Class: wrong answer
- State: open
- Test: `tests/bugs/steward-16-a-key-gives-a-deleted-jobs-id.py`
- Found by: an independent test (steward)

**How it showed.** Beside a coordinator that wakes cut off, `submit --key` prints the id of a job that was deleted before it began, and takes no new one.

The coordinator and two other nodes are paused, and cut off from etcd's quorum. The rest choose a successor, and a job with a key is deleted
there. The same `submit --key` is run on the cut-off side just before its nodes wake. It exits 0 with the old id. Once the link is mended,
there is no such job, and no other with that key. In the control the link is mended first, and a new job is taken.

Promises: P27 (a job whose id `submit` printed is durable, and is never forgotten), P421 (`delete` frees the key).

**Cause.** Desk::find (src/control/coordinator/desk_changes.cpp) answers from its own book as confirmed, and outcome_with_key
(src/client/client.cpp) takes an acceptance that is not confirmed. The only guard is the first question, for the cluster's shape, which is
refused once etcd has been silent for 3 s by a watch that does not count pauses.
