# lead-04: `move --data` destroyed a back-up that lay beside the data folders

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_among_the_data_folders_is_refused`
- Found by: an independent test (lead)

**How it showed.** `n0.bak` and its like were emptied into the live folders, whose nodes erased a job that only the back-up still had.

**Cause.** Any data folder was taken.

**Fix.** `move` surveys its folder first. It refuses two folders with one disk's id. A back-up's original may have been emptied by an earlier move, so it also refuses an unnumbered folder that no node has used since that move.

**Cost.** Both are newly refused, with exit 2. The message says how to have the folder taken all the same.
