# ops-03: after a move, a done job whose holders are late is said not to exist

- Class: wrong answer
- State: open
- Test: `tests/bugs/ops-03-done-job-is-denied-after-a-move.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** After a move, a done job "does not exist" while the nodes that hold it are late, though the cluster knows that some are missing.

Three machines are added to a cluster that has a done job, and `move --nodes 6` makes them run etcd. They start first. For a
minute, questions about the job are put off. Then `status ID`, `read` and `delete` exit 2 with "there is no job", and a `wait`
that was waiting exits 2. When the other three come, the job is back, and done. The control starts all six at once.

Promise: P27 (never forgotten), P43 (`wait` lasts through restarts), P46 (afterwards only `done` or `repairing`), P186.

**Cause.** Coordinator::look_around (control/coordinator/coordinator.cpp) sets nodes_expected_ to 0 after a minute, both to
restore what it has and to deny what it has not. Desk::try_to_answer then takes the new, empty etcd for the whole truth.
"Cannot tell: 3 of 6 nodes have not come since the move" (exit 1) would be true.

**Fix.** None yet. The plan is to answer "cannot tell" unless etcd, or every node that could know, has spoken.
