# keeper-03: under Slurm, a lost task and then a crash stalled the allocation

- Class: hang
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_the_task_that_runs_the_only_member_of_etcd_is_started_again`
- Found by: an independent test (keeper)

**How it showed.** One of etcd's three machines lost its task. A second member restarted, and waited to compare logs with it until the time ran out.

**Cause.** As in ops-13: nothing started a task again.

**Fix.** That of ops-13.

**Cost.** None besides.
