# durable-41: nodes that start while etcd is down serve no results

- Class: other promise
- State: open
- Test: `tests/system/test_deeds.py::test_a_done_job_is_read_from_nodes_that_start_while_etcd_is_down`, which is expected to fail
- Found by: an independent tester of the clients

**How it showed.** A job was done, etcd stopped, and then all nodes were restarted. `read` exited 1 until etcd was back, though every disk was intact. The test of durable-19 restarts first and stops etcd afterwards.

**Cause.** A node that has heard no coordinator since its start knows neither the other nodes nor which jobs were deleted, and answers only for a definition.

**Fix.** None yet. Such a node cannot know that its disk is not an old copy, and must catch up before it answers: from its deeds alone it could serve a job that was deleted. So the client would have to hear from all the nodes first, and their list is only in etcd. The list could be kept with the deeds. Until then the read is refused, and nothing is lost.

**Cost.** None.
