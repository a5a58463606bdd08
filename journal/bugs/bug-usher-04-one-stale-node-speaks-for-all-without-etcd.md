# usher-04: without etcd, one node that missed the news speaks for all

- Class: wrong answer
- State: open
- Test: `tests/bugs/usher-04-one-stale-node-speaks-for-all-without-etcd.py`
- Found by: an independent test (usher)

**How it showed.** One of etcd's three nodes was cut off while a job was deleted, one was cancelled, and one got done. Then the other two were lost, with the coordinator, and the link was mended. `read` of the done job exited 1, though two further nodes held all of it, had never stopped, and knew that it was done (P31). `status` left it out, listed the deleted job as `repairing` (P45), and called the cancelled one `paused` (P44). Without the cut, all three were right.

**Cause.** `Enquirer` (src/client/enquirer.cpp) asks only the cluster file's contacts, which are etcd's nodes, and takes the newest of their answers. It learns of the other nodes only after it has settled on an answer about the cluster, and never for a question about one job. The stale node's view names them all. Unlike [durable-41](bug-durable-41-nodes-that-start-without-etcd.md), no node had restarted.
