# core-41: a coordinator that cannot read the jobs from etcd keeps the lead

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/regression_test.cpp`, `Regression.ACoordinatorThatCannotReadTheJobsMakesWay`
- Found by: an independent tester of the core

**How it showed.** One node lost all packets over 1,400 bytes, and came to lead. Every `submit` was told that the cluster was still starting, though the other nodes and etcd were sound.

**Cause.** Its small writes to etcd succeeded, so it seemed well. The list of jobs never reached it.

**Fix.** Once reading that list has failed twice, over 3 s at least, it asks to be replaced.

**Cost.** None.
