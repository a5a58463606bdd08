# lead-03: two of etcd's disks take the jobs that the third missed

- Class: lost data
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.TheOnlyNodeOutsideEtcdGetsEveryDeedWhileAMemberIsAway`
- Found by: an independent test (lead)

**How it showed.** Jobs were submitted while one member was away. The other two lost their disks, and some jobs were forgotten, though a fourth node ran throughout.

**Cause.** That of [lead-02](bug-lead-02-a-job-dies-with-etcds-disks.md).

**Fix.** The same.

**Cost.** The same. If no other node was up, nothing can keep such a job.
