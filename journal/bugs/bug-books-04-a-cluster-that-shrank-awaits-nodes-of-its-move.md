# books-04: a moved cluster that has shrunk awaits its old nodes once etcd is lost

- Class: other promise
- State: open
- Test: `tests/bugs/books-04-a-cluster-that-shrank-awaits-nodes-of-its-move.py`
- Found by: a trial of a lead from an independent test

**How it showed.** All four nodes came after a `move`. One was later drained and forgotten. Then etcd lost its disk. The cluster stayed unhealthy, and said "1 of the 4 nodes have not come since the move", which was false. Its job came back only after a minute. Without the shrinking it was healthy within seconds. Nothing was lost.

**Cause.** `Coordinator::who_is_awaited` compares the cluster file's count with etcd's roster. Only the lost etcd knew that all had come.

**Why it is open.** No fix was tried. The nodes would have to note on their disks that the move is complete. By reading, `forget --absent` ends the wait, as the message says.
