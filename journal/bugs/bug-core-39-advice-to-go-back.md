# core-39: after an upgrade, `status` advises the older version

- Class: other promise
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.AJobThatIsNotBeingTracedKeepsTwoCopiesOfWhatItStored`
- Found by: an independent tester of the operator's tools

**How it showed.** An unfinished job's reason said to run the nodes with 0.4.0. That version cannot read what later ones keep in etcd, so the cluster went down.

**Cause.** The advice was older than those formats.

**Fix.** The reason says only to submit the job again.

**Cost.** None.
