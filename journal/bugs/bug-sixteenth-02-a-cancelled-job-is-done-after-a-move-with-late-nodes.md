# sixteenth-02: a cancelled job is done after a move with late nodes

- Class: other promise
- State: fixed
- Test: `tests/system/test_disk_list.py::test_a_move_awaits_the_nodes_that_alone_know_an_end_whoever_else_comes`
- Found by: an independent test (sixteenth)

**How it showed.** Two of four nodes went down while a job ran, and `cancel` exited 0. After a move without `--data`, the two that had noted it were over a minute late. `status` warned of that, but the job was traced, and `wait` exited 0. It stayed `done` once they came, against P44. [audit-02](bug-audit-02-a-done-job-runs-again-while-nodes-are-awaited.md) names this case, and its fix leaves it.

**Cause.** `Coordinator::reconcile` (src/control/coordinator/coordinator.cpp) traces a job that `Deeds::restore` took from an open deed, whatever `Outlook::awaited` says, and done outranks cancelled. Deletions have `FILE.deleted` for this, and cancellations have nothing.

**Fix in 0.14.0.** [The disk list](../the-disk-list.md). A new etcd restores and traces nothing until every listed disk has reported or is forgotten.
