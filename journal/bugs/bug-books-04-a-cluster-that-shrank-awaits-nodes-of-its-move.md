# books-04: a moved cluster that has shrunk awaits its old nodes once etcd is lost

- Class: other promise
- State: fixed
- Test: `tests/system/test_disk_list.py::test_a_node_that_was_forgotten_is_not_awaited`
- Found by: a trial of a lead from an independent test

**How it showed.** All four nodes came after a `move`. One was later drained and forgotten. Then etcd lost its disk. The cluster stayed unhealthy, and said "1 of the 4 nodes have not come since the move", which was false. Its job came back only after a minute. Without the shrinking it was healthy within seconds. Nothing was lost.

**Cause.** `Coordinator::who_is_awaited` compares the cluster file's count with etcd's roster. Only the lost etcd knew that all had come.

**Fix in 0.14.0.** [The disk list](../the-disk-list.md). `forget` takes the disk off the list that every folder keeps, and the count in the cluster file no longer matters.
