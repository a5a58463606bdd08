# steward-08: `drain --zone` leaves out the nodes that are not back since a stop of all

- Class: wrong answer
- State: open
- Test: `tests/bugs/steward-08-drain-of-a-zone-leaves-out-late-nodes.py`
- Found by: an independent test (steward)

**How it showed.** After a stop of all nodes, `drain --zone` passes over the zone's nodes that are not back yet, and exits 0.

Zone a has three nodes, and zone b three. All stop, and all but nodes 4 and 5 start again. `drain --zone b` drains node 3 alone, and exits
0. Nodes 4 and 5 then come back as serving, and take copies of the next job, though their zone was called safe to stop. In the control the
two are absent as well, but the others were never stopped: `drain` then waits for them.

Promises: P228 (`drain` waits, and says why, if the node is absent), P226 (a drained node takes no new copies), and its help: "All the
nodes of this zone", "Exits 0 only when they are safe to stop".

**Cause.** A node's zone is kept only in the view, and not in the roster. chosen() in src/cli/departures.cpp takes a node whose zone is
unknown for one of another zone. `drain --undo --zone` and `forget --zone` choose in the same way.
