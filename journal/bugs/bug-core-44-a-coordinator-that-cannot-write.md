# core-44: a coordinator whose large writes never reach etcd keeps the lead

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/regression_test.cpp`, `Regression.SoDoesOneWhoseLargeWritesNeverArrive`
- Found by: an independent tester of the fix of core-41

**How it showed.** Its machine lost packets over 1,400 bytes on their way to etcd. Every `submit` was told that etcd was still writing the job.

**Cause.** As in core-41, its small writes succeeded.

**Fix.** After three large writes in a row have failed while later ones went through, it asks to be replaced.

**Cost.** A coordinator may be replaced when etcd is too slow for three large writes.

**Review.** An independent tester found that the success of a middling write, such as a record with a long name, set the count back. Only a write as large as those that failed does so now. `Regression.EvenIfItsMiddlingWritesDo` shows it.
A second tester found that sizes mislead too: one job's long record outweighed the values of another job's end, which is the larger request. So in 0.7.0 two jobs could stay `running` at 100%. Lost writes are now also counted for each job, whatever their size. `Regression.EvenIfAnotherJobsLargerRecordDoes` shows it.
