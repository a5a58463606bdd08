# record-03: `drain` gives up copies that it could not read

- Class: lost data
- State: fixed
- Test: `tests/sim/stories/rereading_test.cpp`, `Rereading.NodesThatCannotReadTheOnlyCopiesAreNotSafeToStop`
- Found by: an independent test (record)

**How it showed.** After some seconds of EIO, `drain` exited 0 while 48 chunks were intact only on the leaving nodes.

**Cause.** That of [keeper-02](bug-keeper-02-drain-is-safe-while-the-only-copies-are-unreadable.md).

**Fix.** The same.

**Cost.** The same.
