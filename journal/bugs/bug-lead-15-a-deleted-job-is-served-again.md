# lead-15: a deleted job is served again after a move

- Class: other promise
- State: open
- Test: `tests/bugs/lead-15-a-deleted-job-is-served-again.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-53. A job that `delete` confirmed is `done` and readable again after a move, though no disk was lost.

Two of five nodes are away as the job is deleted, and the three others note that. The cluster is moved without `--data`, and those three
are over a minute late. In the control one of them is on time.

Promises: P196 (a job stays deleted while any node's note survives), P45, P144.

**Cause.** Coordinator::have_all_arrived (src/control/coordinator/coordinator.cpp) stops waiting after a minute, and Deeds::restore then
believes the old deeds. move_cluster (src/deploy/move.cpp) carries no list of deletions over.

**Fix.** None yet. The plan is to have `move` carry the deletions that it can reach.
