# durable-41: nodes that start while etcd is down serve no results

- Class: other promise
- State: open: a fix served deleted jobs, and was undone. [`move`](../../docs/moving.md) ends the pause
- Test: `tests/system/test_deeds.py::test_a_done_job_is_read_from_nodes_that_start_while_etcd_is_down`, which is expected to fail
- Found by: an independent tester of the clients

**How it showed.** A job was done, etcd stopped, and then all nodes were restarted. `read` exited 1 until etcd was back, though every disk was intact. The test of durable-19 restarts first and stops etcd afterwards.

**Cause.** A node that has heard no coordinator since its start knows neither the other nodes nor which jobs were deleted, and answers only for a definition.

**Fix.** One was tried, and undone. A deed named the nodes that were alive at the job's end, and a client took it if they all answered and none knew better.
An independent tester then read a deleted job in two ways: a node with an empty or old disk vouched for it, and nodes that had joined since were never asked.
The second could be mended. The first cannot: without etcd, nothing tells a disk from an old copy of it, and a node must catch up before it answers.
That promise outweighs this one, so the read is refused until etcd is back. Nothing is lost. `test_but_an_old_disk_does_not_bring_a_deleted_one_back` guards the refusal.

No rule can do better, even if every disk is sound. Take two histories. In one, nodes A and B finish a job and stop. In the other they do the same, and then C and D join and the job is deleted.
A and B start without etcd, with the same bytes on their disks in both. If they serve the job in the first, they serve a deleted job in the second.

Three ways round that were weighed later, and none was built. To confirm a deletion only once every holder has it would make `delete` wait for a lost node, and would not stop an old disk.
To ask most of etcd's nodes fails against an old disk too. To ask all of them works, but when all are there they start etcd by themselves. `up` starts etcd before any node.

**Cost.** None.
