# steward-11: a coordinator that wakes cut off hides a done job from `backup`

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/replaced_test.cpp`
- Found by: an independent test (steward)

**How it showed.** `backup` believes the list of a coordinator that has been replaced, and exits 0 without a job that was done before it began.

The coordinator is paused, and its machine cut off. The others choose a successor and finish a second job. `backup` is run on that
machine just before its node wakes. It finds the first job, says nothing of the second, and exits 0.
In the control the link is mended first.

Promises: P186 (a back-up holds every job that was done before it began), P434 (`backup` copies every done job), and `control`: a client
"takes an answer as confirmed only if etcd has just accepted that coordinator".

**Cause.** Client::cluster_as_told (src/client/client.cpp) asks whether the answer is from a coordinator, and not whether it is confirmed.
back_up (src/backup/backup.cpp) doubts the list only if it names a trouble. A coordinator names none until etcd has been silent for 3 s and
its slack, by a watch that does not count pauses, while the client takes an unconfirmed answer after 2.5 s.

**Fix.** `lists_all_jobs` holds only if every page was confirmed, and an unconfirmed list always names a trouble. `control::doubt_about_jobs` is the one judge of a list, for `backup` and, as `jobs_doubt` in `status --json`, for Python.
