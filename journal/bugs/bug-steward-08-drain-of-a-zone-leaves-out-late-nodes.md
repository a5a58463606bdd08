# steward-08: `drain --zone` leaves out the nodes that are not back since a stop of all

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_partial_knowledge.py::test_a_zone_is_not_drained_while_a_node_may_be_in_it`
- Found by: an independent test (steward)

**How it showed.** After a stop of all nodes, `drain --zone` passes over the zone's nodes that are not back yet, and exits 0.

Zone a has three nodes, and zone b three. All stop, and all but nodes 4 and 5 start again. `drain --zone b` drains node 3 alone, and exits
0. Nodes 4 and 5 then come back as serving, and take copies of the next job, though their zone was called safe to stop. In the control the
two are absent as well, but the others were never stopped: `drain` then waits for them.

Promises: P228 (`drain` waits, and says why, if the node is absent), P226 (a drained node takes no new copies), and its help: "All the
nodes of this zone", "Exits 0 only when they are safe to stop".

**Cause.** A node's zone is kept only in the view, and not in the roster. chosen() in src/cli/departures.cpp takes a node whose zone is
unknown for one of another zone. `drain --undo --zone` and `forget --zone` choose in the same way.

**Fix.** `--zone` changes nothing, and names the nodes, while one whose zone is unknown might be meant. Nodes are chosen only from a view that etcd confirms. Keeping zones in the roster would spare the refusal, but would also change where copies go after a restart, and a new etcd would still not know them.

**Cost.** After a stop of all, a node of any zone that is not back bars `--zone` until it is started or forgotten. Nodes can still be named.
