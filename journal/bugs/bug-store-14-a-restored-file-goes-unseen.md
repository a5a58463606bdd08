# store-14: a sound file that was put back over a damaged one went unnoticed

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_verify_sees_a_sound_file_that_is_put_back_over_a_damaged_one`
- Found by: an independent test (store)

**How it showed.** 40 s after both copies were restored, the job was `repairing`, and `verify` said that its chunks were on no disk.

**Cause.** Listings gave only sizes, and the scans of a damaged file back off.

**Fix.** A listing also gives each file's inode and time of change. A damaged file is scanned at once when they differ, and `verify` waits for that scan.

**Cost.** None.
