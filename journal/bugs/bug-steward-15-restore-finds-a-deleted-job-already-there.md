# steward-15: behind a partition, `restore` finds a deleted job "already there"

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/replaced_test.cpp`
- Found by: an independent test (steward)

**How it showed.** Behind a partition, `restore` says "already there" of a job that was deleted before it began, and exits 0.

The coordinator and two other nodes are cut off from etcd's quorum. The rest choose a successor, and a job is deleted there. `restore` on the
cut-off side exits 0, though that coordinator has long known that it has lost etcd. Once the link is mended, the job is erased, and nothing
was restored. In the control the link is mended before `restore`, which then brings the job back.

Promises: P370 (`restore` gives back what `backup` took), P381 (it revives no deleted id: it gives a job a new one, which no earlier
deletion can touch).

**Cause.** Desk::take_backed_up (src/control/coordinator/desk_changes.cpp) names a copy from its own book, as confirmed, before it looks at
`outlook_.trouble`, and with no check of its tenure. Client::wait and the rereading that follow accept unconfirmed answers.

**Fix.** The desk serves a request that would find an earlier job, by key or as a copy, only once etcd has confirmed its tenure since the request came.

**Cost.** One read of etcd for each such hit, at most 40 ms after the last. Without a quorum the command exits 1.
