# durable-41: nodes that start while etcd is down serve no results

- Class: other promise
- State: fixed
- Test: `tests/system/test_deeds.py::test_a_done_job_is_read_from_nodes_that_start_while_etcd_is_down`, `tests/system/test_deeds.py::test_but_an_old_disk_does_not_bring_a_deleted_one_back`
- Found by: an independent tester of the clients

**How it showed.** A job was done, etcd stopped, and then all nodes were restarted. `read` exited 1 until etcd was back, though every disk was intact. The test of durable-19 restarts first and stops etcd afterwards.

**Cause.** A node that has heard no coordinator since its start knows neither the other nodes nor which jobs were deleted, and answers only for a definition.

**Fix.** A finished job's deed names the nodes that were alive then. A node that has heard no coordinator tells a client that list and the job's status, and lists its chunks with no number. It cannot know that its disk is not an old copy, which might hold a job that was deleted. So the client takes that status only where it would have given up, and only if every node of the list answers and none knows better. Each chunk is proved against the deed's outcomes as ever. Such a node is no witness that a job is unfinished, and its copies do not count towards `done`.

**Cost.** A deed grows by an address for each node. Such a read first waits 12 s for a coordinator. It is still refused if a node of the list is away, if no node that the cluster file names has the deed, or if the job was done before 0.6.0.
