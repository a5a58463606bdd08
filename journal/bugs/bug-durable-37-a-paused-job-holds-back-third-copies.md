# durable-37: one paused job keeps every done job from its third copy

- Class: other promise
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.APausedJobKeepsNoOtherFromItsThirdCopy`
- Found by: an independent tester of the core

**How it showed.** One job was paused, since its wind was away. Another was done, and a minute later still had two copies on an idle cluster.

**Cause.** Third copies wait until the cluster has been idle for 3 s, and every job that had not ended counted as work.

**Fix.** Only a job that is running, or whose second copies are being made or looked for, holds them back.

**Cost.** None.
