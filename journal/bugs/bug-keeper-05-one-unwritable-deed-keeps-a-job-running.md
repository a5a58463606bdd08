# keeper-05: a job whose deed cannot be written stays `running` with no reason

- Class: hang
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.AJobWhoseEndingNoSecondDiskTakesSaysSo`; `tests/unit/platform/disk_test.cpp`, `RealDisk.ASmallFileThatRefusedAnAppendTakesTheNextInAnotherPlace`
- Found by: an independent test (keeper)

**How it showed.** On two nodes, writes to one deed failed. The job stayed at 100% with no reason, in a healthy cluster.

**Cause.** Nothing told of a job that waits for its ending to be filed. A deed is only ever appended to the one file.

**Fix.** After 5 s the job gives that as its reason, and health warns. With a third node, that one stands in, as before.
A small file whose append or sync has failed, but not for lack of room, is copied to another place before the next append. That leaves a bad sector behind. If it cannot be read either, the job still waits, and says why.

**Cost.** None.
