# durable-61: one node that cannot be started keeps `up` from starting the later ones

- Class: other promise
- State: fixed
- Test: `tests/system/test_folders.py::test_a_node_that_cannot_be_started_does_not_hold_up_the_others`
- Found by: an independent tester of the operator's tools

**How it showed.** The disk of node 0 had gone read-only. `up` exited 1 at every try with no node running, so nothing could be read.

**Cause.** `up` returned at the first node that failed to start.

**Fix.** It starts and awaits the others, and then reports that node, with exit 1.

**Cost.** None.
