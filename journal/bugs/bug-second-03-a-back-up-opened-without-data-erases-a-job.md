# second-03: `move --backup` without `--data` erased a job that was deleted during the copying

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_is_not_opened_without_its_folders`
- Found by: an independent test (second)

**How it showed.** `move` exited 0, and the nodes erased the job's last two copies. The refusal of a folder on another mount advised such a move.

**Cause.** Without `--data`, `move` sees no folder, and so cannot take a deletion back.

**Fix.** `--backup` needs `--data`. The refusal of another mount says what to do with a back-up.

**Cost.** `--backup` alone exits 2. The manual always had the copies put in one folder.
