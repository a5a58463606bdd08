# vault-05: `backup` failed whenever no job could run

- Class: other promise
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_a_back_up_succeeds_while_no_job_could_run`
- Found by: an independent test

**How it showed.** With full disks or one node, it copied every job and exited 1.

**Cause.** Any trouble was taken for doubt about the list of jobs.

**Fix.** The coordinator says whether its list is whole.
