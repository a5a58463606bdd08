# ops-13: the Slurm script waited for a lost task until its time ran out

- Class: hang
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_the_task_that_runs_the_only_member_of_etcd_is_started_again`
- Found by: an independent test (ops)

**How it showed.** On two machines, the task with the only member of etcd was lost. Another test (keeper-03) lost one of three members so, and then crashed a second, which waited to compare logs with it.

**Cause.** Nothing started a task again, or watched the last `wait`.

**Fix.** The tasks of the first three machines write a pulse to the shared folder. One that is silent for ten seconds is started again. If one stays lost and the cluster has trouble for five minutes, the script exits 1. No test shows that last part.

**Cost.** Three small writes a second to the shared folder.
