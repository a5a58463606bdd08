# ledger-01: `drain` skipped its rereading while the leaving node was away

- Class: lost data
- State: fixed
- Test: `tests/sim/stories/bystanders_test.cpp`, `Bystanders.NoJobPassesAsRereadWhileTheLeavingNodeIsOutOfSight`
- Found by: an independent test (ledger)

**How it showed.** The leaving node was cut off for 6 s. `drain` exited 0, and a job whose other copies had rotted was lost with the node.

**Cause.** The coordinator leaves absent nodes out of its answers, so there seemed to be nothing to prove. The client remembered that as proof.

**Fix.** The coordinator's answer has a number that changes with the coordinator, and with each absence or restart of a leaving node. A job counts as reread only if the answers before and after have the same.

**Cost.** After such a change, the last 10 s of rereading, or the last job, are done again. One more field in the protocol.
