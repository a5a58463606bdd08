# usher-01: dead nodes stay `present` while there is no coordinator

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_etcd_members.py`, `test_status_tells_which_nodes_are_dead_though_their_coordinator_is_one`
- Found by: an independent test (usher)

**How it showed.** Two of etcd's three nodes were killed, the coordinator among them. From then on `status` showed both as `present`, in its table and its JSON, and `tidewright_node_up` was 1 for both, against P50 and P217. The cluster was rightly unhealthy, and the advice was to restart the machines that run etcd, but nothing said which. If the coordinator survives, the same two are `absent`.

**Cause.** Without a coordinator, `Client::cluster_as_told` (src/client/client.cpp) takes a node's last bulletin. It marks the jobs as paused, and `recount` asks every node for the copies of done jobs. The standings are passed on as they were, even of nodes that have just refused that question.

**Fix.** Without a coordinator, `status` asks every node that is not forgotten, and shows as `present` just those that answer. It does not where a node still has its coordinator in a crowd, since a second of silence means nothing there.

**Cost.** Up to a second for each 128 nodes, if some are silent.
