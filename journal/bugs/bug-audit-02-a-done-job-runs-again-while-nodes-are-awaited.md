# audit-02: a done job runs again while nodes are awaited after a move

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_etcds_record_proves_no_job_unfinished_while_nodes_are_awaited`
- Found by: an independent test (audit)

**How it showed.** Two of four nodes went down while a job ran, and the others finished it. After a `move` without `--data`, those others were over a minute late.
`status` warned that two nodes had not come, but called the job `running`. `read` exited 0 with 2,400 of 16,400 records, and said that it was "not done", against P30, P46 and P146.
Unlike in [durable-69](bug-durable-69-an-old-etcd-and-no-holder.md), no disk was old, and the cluster had a sign.

**Cause.** `Desk::try_to_answer` (src/control/coordinator/desk.cpp) heeds `Outlook::awaited` only for a job that it does not know, since [ops-03](bug-ops-03-a-done-job-is-denied-after-a-move.md).
It vouches for one that `Deeds::restore` took from an open deed, though any awaited node may have its end. A cancelled job ran again in the same way, and stayed `done` once the late nodes came, against P44.

**Fix.** While nodes are awaited, the coordinator tells no reader that a job restored from an open deed is unfinished. `read` exits 1 and names `forget --absent`. Jobs submitted since the move are read as before. `tests/unit/control/arrivals_test.cpp` shows it.

The cancelled job still runs again: [sixteenth-02](bug-sixteenth-02-a-cancelled-job-is-done-after-a-move-with-late-nodes.md).

**Cost.** The prefixes of such a job cannot be read until the nodes come or are forgotten.
