# lead-08: a done job runs again, though nodes that saw it end never stopped

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.DoneIsNotTakenBackWhileAnyNodeThatSawItLives` and `Safety.AJobOfWhichOnlyTheEndIsKnownIsNotDeniedUntilItIsDeleted`
- Found by: an independent test (lead)

**How it showed.** etcd went back to a snapshot while the job's holders were away. The job was `running`, and `read` exited 0 with prefixes.

**Cause.** Only the holders wrote a job's end down.

**Fix.** The other nodes get the record of a job that has ended, without its definition. If etcd has lost the job altogether and only such notes are left, clients are told so, and not that there is no such job.

**Cost.** One small file for each job on up to 64 nodes, spread round the ring. The bound is there since the coordinator keeps an entry for each. If all of those are away as well, done can still be taken back.
