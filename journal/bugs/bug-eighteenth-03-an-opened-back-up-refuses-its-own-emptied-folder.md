# eighteenth-03: an opened back-up refuses its own emptied folder

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_an_opened_backup_takes_the_folder_that_its_last_move_could_not_empty`
- Found by: an independent test (eighteenth)

**How it showed.** An opened back-up was moved to fewer nodes. A deed in the folder that was emptied could not be read just then, so it was kept in `2.emptied`, as docs/moving.md says. The next `move --data` exited 2: that folder "was not in the back-up from which this cluster was opened". Slurm's script makes that move at every allocation, and ends on exit 2. Removing the folder ends it, but the message advises `--backup`. Before the fix of [audit-04](bug-audit-04-a-folder-of-the-original-erases-a-job-from-its-opened-back-up.md) the move succeeded. No results are lost.

**Cause.** `LockedFolder::leave` (src/deploy/move.cpp) removes the opening's mark even if the folder stays. The deed that is left makes it a data folder, and `check_same_opening` refuses it.

**Fix.** The mark is removed last, and only from a folder that holds no data any more.
