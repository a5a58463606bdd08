# usher-01: dead nodes stay `present` while there is no coordinator

- Class: wrong answer
- State: open
- Test: `tests/bugs/usher-01-dead-nodes-stay-present-without-a-coordinator.py`
- Found by: an independent test (usher)

**How it showed.** Two of etcd's three nodes were killed, the coordinator among them. From then on `status` showed both as `present`, in its table and its JSON, and `tidewright_node_up` was 1 for both, against P50 and P217. The cluster was rightly unhealthy, and the advice was to restart the machines that run etcd, but nothing said which. If the coordinator survives, the same two are `absent`.

**Cause.** Without a coordinator, `Client::cluster_as_told` (src/client/client.cpp) takes a node's last bulletin. It marks the jobs as paused, and `recount` asks every node for the copies of done jobs. The standings are passed on as they were, even of nodes that have just refused that question.
