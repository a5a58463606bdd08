# ops-11: `move --data` exited 0 though it found no data folder

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_move_that_finds_no_data_folder_is_refused`
- Found by: an independent test (ops)

**How it showed.** A back-up lay one level too deep. The restored cluster was empty and healthy.

**Cause.** Nothing checked that any folder had been found.

**Fix.** The survey refuses that, and names a data folder that lies deeper.

**Cost.** To move a cluster that has no data at all, make the folder `0` first. The Slurm script does.
