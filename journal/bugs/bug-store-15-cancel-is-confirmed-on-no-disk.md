# store-15: `cancel` exits 0 though no disk has noted it

- Class: other promise
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.ACancellationIsAcknowledgedOnlyOnceADiskHasIt`
- Found by: an independent test (store)

**How it showed.** A job was cancelled on full disks, and ran again after a move.

**Cause.** `cancel` was accepted after 3 s, or at once if the cluster had trouble, whatever the deeds said.

**Fix.** As for `delete`, some disk must have noted it. Health warns until the deed has its copies.

**Cost.** With every disk full or failing, `cancel` exits 1. The job is stopped all the same.
