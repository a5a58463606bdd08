# vault-03: `restore` could not give back a job that the cluster had lost

- Class: crash or hang
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_a_restore_gives_back_a_job_of_which_only_witnesses_are_left`
- Found by: an independent test

**How it showed.** Only witnesses of the job's end were left. After `restore` its id still failed, and health, `backup` and `drain` stayed stuck on it.

**Cause.** A stranded id was refused before its restored copy was looked for.

**Fix.** A done copy whose results no witness contradicts supersedes it, as it does a record that is damaged in etcd. The id leads there, and nothing waits for it. Deleting the copy deletes those remains too.
