# warden-06: a user's defaults for `squeue` hid the allocation that had the folder

- Class: other promise
- State: fixed
- Test: `tests/system/test_slurm.py`, `test_a_users_defaults_for_squeue_do_not_hide_who_has_the_folder`
- Found by: an independent test (warden)

**How it showed.** With `SQUEUE_PARTITION` set, a second allocation took the next turn, and tried `move` for three minutes. No data was harmed.

**Cause.** The script let `squeue` obey `SQUEUE_*`, and leave out hidden partitions.

**Fix.** It unsets those variables, and gives `--all`. Hidden partitions have no test, since the tests run as root.

**Cost.** None.
