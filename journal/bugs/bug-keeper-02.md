# keeper-02: nodes are called safe to stop while their files, the only copies, cannot be read

- Class: lost data
- State: open
- Test: `tests/bugs/keeper-02-drain-is-safe-while-the-only-copies-are-unreadable.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** `drain` calls nodes safe to stop while their files, the only copies of a done job, cannot be read for a while.

Four of six nodes are drained. Their folders are on one shared file system, whose reads fail with ESTALE for a time. No byte is
harmed. `drain` exits 0 although `status` counts chunks with no living copy. The fault passes, the "safe" nodes are destroyed,
and the job, whose wind is gone, is lost. The control has no fault.

Promises: P173, P226 (`drain` exits 0 only once the others hold enough copies), P145 (files that cannot be read for a while
count again).

**Cause.** Shelf::drop (src/store/shelf.cpp) withdraws a chunk at its first failed read. Departures::hindrance
(src/control/coordinator/departures.cpp) waits for chunks with one copy, but not for those with none, and does not know that a
leaving node has files in doubt. So the worse the shortage, the sooner the drain ends.

**Fix.** None yet. The plan is to have a drain reread what it relies on, and wait for every piece that has no copy on the nodes that stay.
