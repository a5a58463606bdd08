# store-12: `verify` does not wait for a node that is checking its disk

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/rereading_test.cpp`, `Rereading.VerifyWaitsForANodeThatHasYetToFindItsCopies`
- Found by: an independent test (store)

**How it showed.** After a restart `verify` said at once that copies were lost, for a job too small to have an index.

**Cause.** It asked only the known holders.

**Fix.** If those have too few copies, it also asks the nodes that are checking, and waits for them.

**Cost.** The known holders then read their copies twice.
