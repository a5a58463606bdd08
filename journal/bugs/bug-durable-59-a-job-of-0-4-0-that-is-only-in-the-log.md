# durable-59: a job of 0.4.0 that is only in etcd's log is given up for another founding

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_jobs_of_0_4_0_are_not_given_up_for_another_founding_with_the_same_id`
- Found by: a developer, when the test of durable-53 failed once

**How it showed.** As durable-53, where the cluster was killed within a tenth of a second of taking its first job, which was done by
then. Its folder was replaced by the other founding's.

**Cause.** The oldest jobs were read from etcd's database, which etcd writes some time after its log. The folder seemed to have no jobs.

**Fix.** If the database of a folder that has no label names no job, the committed entries of its log are searched for jobs' keys.
The test puts back the database from before the job. As in durable-53, this only refuses.

**Cost.** Such a log is read twice more before it is replaced. A folder of 0.4.0 whose log names only jobs that etcd declined to record
must be moved away by hand.

**Review.** An independent tester found that the log was not asked if the database was damaged. It is now, if it still has its first file. The test has that case.
