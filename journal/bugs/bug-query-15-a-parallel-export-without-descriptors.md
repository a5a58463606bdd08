# query-15: a parallel export ends a node that lacks descriptors

- Class: crash
- State: fixed
- Test: `tests/unit/export/parallel_test.cpp`, `Parallel.WhatAScribeThrowsEndsNoNode`
- Found by: an independent test (query)

**How it showed.** A node with few descriptors to spare aborted.

**Cause.** The client that a scribe opens threw, and that was thrown again on the node's loop.

**Fix.** Whatever a scribe throws becomes its answer, and another node takes the part.

**Cost.** None.
