# noted-12: `drain` gives up prefixes that `stored_until` had confirmed

- Class: lost data
- State: fixed
- Test: `tests/unit/control/marks_test.cpp`, `Marks.HoldUpTheDrainOfOldCopiesOfFoldersUnderANewCoordinator`
- Found by: an independent test of 0.16.0

**How it showed.** All nodes were stopped, and two came back on old copies of their folders. After `cancel`, `drain` called them safe to stop, with a third of the records only on their true disks.

**Cause.** Only the coordinator's memory held how far `stored_until` had been.

**Fix.** `drain` compares with [the high-water mark](../the-high-water-mark.md), which is in etcd before `stored_until` shows it. It does so for a job that has not been stopped too.

**Cost.** Up to five small writes to etcd each second while jobs run. `stored_until` is shown about 0.2 s later.
