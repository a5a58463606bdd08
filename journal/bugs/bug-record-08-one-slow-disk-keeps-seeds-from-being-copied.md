# record-08: one slow disk keeps a large seed file from being copied

- Class: hang
- State: fixed
- Test: `tests/unit/control/many_seeds_test.cpp`, `ManySeeds.AreCopiedPastAMemberOfEtcdThatTakesNone`
- Found by: an independent test (record)

**How it showed.** One member of etcd took 40 s for each sync. A third of 481 pieces stayed on two disks, and `submit` did not return.

**Cause.** Each round of orders began at the first piece, and the early pieces' orders for the slow member used it up.

**Fix.** A round begins with the first piece that the last one put off.

**Cost.** None.
