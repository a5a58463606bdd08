# steward-16: `submit --key` beside a woken coordinator prints the id of a deleted job

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/replaced_test.cpp`
- Found by: an independent test (steward)

**How it showed.** Beside a coordinator that wakes cut off, `submit --key` prints the id of a job that was deleted before it began, and takes no new one.

The coordinator and two other nodes are paused, and cut off from etcd's quorum. The rest choose a successor, and a job with a key is deleted
there. The same `submit --key` is run on the cut-off side just before its nodes wake. It exits 0 with the old id. Once the link is mended,
there is no such job, and no other with that key. In the control the link is mended first, and a new job is taken.

Promises: P27 (a job whose id `submit` printed is durable, and is never forgotten), P421 (`delete` frees the key).

**Cause.** Desk::find (src/control/coordinator/desk_changes.cpp) answers from its own book as confirmed, and outcome_with_key
(src/client/client.cpp) takes an acceptance that is not confirmed. The only guard is the first question, for the cluster's shape, which is
refused once etcd has been silent for 3 s by a watch that does not count pauses.

**Fix.** The desk serves a request that would find an earlier job, by key or as a copy, only once etcd has confirmed its tenure since the request came.

**Cost.** One read of etcd for each such hit, at most 40 ms after the last. Without a quorum the command exits 1.
