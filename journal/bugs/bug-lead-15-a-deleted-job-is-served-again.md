# lead-15: a deleted job is served again after a move

- Class: other promise
- State: open
- Test: `tests/system/test_moving_safely.py`, `test_a_deletion_outlives_a_move_though_the_only_node_that_noted_it_does_not_come`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-53. A job that `delete` confirmed is `done` and readable again after a move, though no disk was lost.

Two of five nodes are away as the job is deleted, and the three others note that. The cluster is moved without `--data`, and those three
are over a minute late. In the control one of them is on time.

Promises: P196 (a job stays deleted while any node's note survives), P45, P144.

**Cause.** Without `--data`, `move` reached no note of any deletion, and jobs are restored after a minute.

**Fix.** None. `move` no longer heeds what follows, because it erased jobs from back-ups (seventh-02). The notes are still written.

**What was tried.** `delete` also lists the job in `FILE.deleted`, beside the cluster file. `move` without `--data` writes the last 1,000 into the new cluster file, and every node notes them as it starts.
The list is sealed by the keys, so a back-up and its cluster cannot delete each other's jobs through it. To wait for all nodes instead would bring back ops-08.
A deletion that was made with another copy of the cluster file is out of reach, and shows as before until a node with the note comes.

**Cost.** A small file beside the cluster file, and a new key under its `[move]`.
