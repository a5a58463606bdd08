# left-14: a job that was deleted with another cluster file is served again

- Class: other promise
- State: fixed
- Test: `tests/system/test_disk_list.py::test_a_move_awaits_the_nodes_that_alone_know_an_end_whoever_else_comes`
- Found by: a test of what the fix of [lead-15](bug-lead-15-a-deleted-job-is-served-again.md) leaves

**How it showed.** `delete` used a copy of the cluster file, while two of five nodes were away. After a `move` without `--data` the three others were over a minute late, and the job could be read, against P196.

**Cause.** `move` can reach only the list of deletions that lies beside its own cluster file.

**Why no program can tell.** `move` and the nodes that are on time have the very bytes that they would have if the job had never been deleted, and the three others were destroyed. Then the job must be served (P186). To withhold every job until all nodes have come or are forgotten was ops-08. The job goes as soon as one note arrives.

**Fix in 0.14.0.** [The disk list](../the-disk-list.md). A new etcd serves nothing until every listed disk has reported or is forgotten. `FILE.deleted` is gone.
