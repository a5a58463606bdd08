# lead-15: a deleted job was served again after a move

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_deletion_outlives_a_move_though_the_only_node_that_noted_it_does_not_come`; `tests/unit/control/arrivals_test.cpp`
- Found by: an independent test (lead)

**How it showed.** Row known-53. A job that `delete` confirmed was `done` and readable again after a move, though no disk was lost.

Two of five nodes are away as the job is deleted, and the three others note that. The cluster is moved without `--data`, and those three
are over a minute late. In the control one of them is on time.

Promises: P196 (a job stays deleted while any node's note survives), P45, P144.

**Cause.** Without `--data`, `move` reached no note of any deletion, and jobs are restored after a minute.

**Fix.** `delete` also lists the job in `FILE.deleted`, beside the cluster file. `move` without `--data` writes the last 1,000 into the new cluster file.
While nodes are awaited, the coordinator restores none of them, answers "cannot tell", and lets no drain end. Once all have come or are forgotten, the nodes' notes alone decide.
The list is sealed by the keys, so a back-up and its cluster do not share it.

**What failed.** The first fix had the nodes take the list for notes of their own. That erased a job from folders that had been put back to regain it (seventh-02). So the list only withholds, and never erases.
To withhold every job until all nodes come would bring back ops-08.

The first fix's test moved to a cluster that did not count the late node, and demanded "no such job". Those are the very bytes of seventh-02, so it cannot hold. The test now counts the node in `--nodes`, as the script does, and goes on until it comes.

**Cost.** A small file beside the cluster file, and a key under its `[move]`. As the ruling allows, a deletion that was made with another copy of the cluster file is out of reach, and its job shows until a node with the note comes.
