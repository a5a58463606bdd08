# nineteenth-04: a done job fails while nodes are awaited, and is read in part

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_disk_list.py::test_a_move_awaits_the_nodes_that_alone_know_an_end_whoever_else_comes`
- Found by: an independent test (nineteenth)

**How it showed.** As in [audit-02](bug-audit-02-a-done-job-runs-again-while-nodes-are-awaited.md), the two nodes that had finished a job were over a minute late after a move. Its wind file had got another time since the job was done. `status` called the job `failed`, and `read` exited 0 with 3,600 of 29,200 records (P30, P46). It was `done` and whole once the late nodes came. With the wind untouched, `read` exits 1. Before the fix of audit-02 it exited 0 in both cases.

**Cause.** `Desk::try_to_answer` (src/control/coordinator/desk.cpp) and `Client::recorded_status` (src/client/client.cpp) doubt a restored record only while it is open. The coordinator traces the job meanwhile, and a failure ends it without any command, as `cancel` does in [sixteenth-01](bug-sixteenth-01-a-paused-coordinator-lets-a-moved-done-job-be-read-in-part.md).

**Fix in 0.14.0.** [The disk list](../the-disk-list.md). A new etcd restores and traces nothing until every listed disk has reported or is forgotten.
