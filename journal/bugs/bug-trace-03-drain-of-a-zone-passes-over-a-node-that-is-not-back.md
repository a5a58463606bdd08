# trace-03: `drain --zone` passes over a node that is not back since a stop of all

- Class: other promise
- State: fixed
- Test: `tests/system/test_partial_knowledge.py::test_a_zone_is_not_drained_while_a_node_may_be_in_it`
- Found by: an independent test

**How it showed.** All nodes stopped, and one of a zone's two came back late. Meanwhile `drain --zone` exited 0. The late node then served, and when the zone was switched off, chunks of the next job had one copy (P226, P228). Without the stop of all, `drain` waits for the absent node. Nothing was lost.

**Cause.** From reading: the roster keeps only addresses, so such a node has no zone. `chosen` in `src/cli/departures.cpp` takes it for one of another zone. `drain --undo --zone` and `forget --zone` choose in the same way.

**Fix.** `--zone` changes nothing, and names the nodes, while one whose zone is unknown might be meant. Nodes are chosen only from a view that etcd confirms. Keeping zones in the roster would spare the refusal, but would also change where copies go after a restart, and a new etcd would still not know them.

**Cost.** After a stop of all, a node of any zone that is not back bars `--zone` until it is started or forgotten. Nodes can still be named.
