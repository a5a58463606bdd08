# durable-45: a node that keeps dying as it checks its disk holds up all repairs

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.ANodeThatKeepsDyingAsItChecksItsDiskHoldsNoneUp`
- Found by: an independent tester of the core, by reading

**How it showed.** In the simulator, with a node whose disk is slow and which is restarted every 4 s, a done job that had lost its copies was never traced again.

**Cause.** Repairs wait up to a minute for a node that is checking its disk, and that minute began again with each start.

**Fix.** It begins again only once the node has finished a check.

**Cost.** None.

**Review.** An independent tester found that if that node had been the coordinator, it took the lead back at each start, and no job moved at all.
A node now succeeds its own earlier process at once only if it has checked its disk (`Repair.NorDoesItStayTheCoordinator`). After a restart of all, the first coordinator may come a second later.
