# rest-12: after `move` without `--data`, a job that was deleted with another copy of the cluster file is served again, until a node that noted the deletion joins

- Class: other promise
- State: open
- Test: `tests/bugs/rest-12-a-job-deleted-from-another-machine-is-served-again.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A job that was deleted with another copy of the cluster file is `done` and readable again after a move, though no disk was lost.

Two of five nodes are away as the job is deleted, and the three others note that. The cluster is moved without `--data`, and those three
are over a minute late. In the control one of them is on time.

Promises: P196, P45, P144.

**Cause.** without `--data`, `move` knows only the deletions that are listed beside its own cluster file (lead-15).

**Fix.** None yet. The plan is to leave it, since to wait for all nodes would bring back ops-08.
