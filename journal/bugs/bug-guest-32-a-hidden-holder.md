# guest-32: under `hidepid`, two of a user's nodes run on one data folder

- Class: lost data
- State: fixed
- Test: `tests/system/test_folders.py::test_a_holder_that_proc_hides_is_still_told_from_a_stranger`
- Found by: an independent tester of the fixes to workers

**How it showed.** With /proc mounted `hidepid=2`, a user started a second node on the same `--data` from a shell with another group. Both
ran. The fix of guest-25 caused it, and no release had it.

**Cause.** A holder of the lock that /proc did not show was taken for another user's. But it hides the user's own too, if the groups differ.

**Fix.** A hidden holder counts as the user's own, unless the folder is the user's and `kill(pid, 0)` says that the holder has ended or may
not be signalled. That right goes by the user alone. Always making the spare lock would do too, but NFS refuses such a lock of a file that
is open for reading, and on a full disk it could not be made.

**Cost.** In a folder that is not the user's own, a stranger who is hidden or has ended can still hold the lock, as in 0.5.0.
