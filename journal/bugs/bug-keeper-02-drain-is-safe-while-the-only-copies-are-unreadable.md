# keeper-02: nodes that cannot read the only copies are called safe to stop

- Class: lost data
- State: fixed
- Test: `tests/sim/stories/rereading_test.cpp`, `Rereading.NodesThatCannotReadTheOnlyCopiesAreNotSafeToStop`
- Found by: an independent test (keeper)

**How it showed.** Reads failed for a while on the nodes that were drained. `drain` exited 0 in 4 s with chunks missing, and the job was lost with those nodes.

**Cause.** A chunk leaves the inventory at its first failed read, and a drain waited only for chunks that had a holder.

**Fix.** A node reports whether it has files that it could not read. Its drain then waits while any job lacks chunks or seeds altogether. Files that were read and found damaged hold up nothing.

**Cost.** Such a drain waits, though since tail-01 only if the unreadable file is that job's. Its message names the ways out.
