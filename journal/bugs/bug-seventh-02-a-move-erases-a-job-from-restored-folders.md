# seventh-02: `move` without `--data` erases a deleted job from folders that were restored in place

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_move_erases_no_deleted_job_from_folders_that_were_put_back`
- Found by: an independent test (seventh)

**How it showed.** A job that was deleted by mistake is erased again from folders that were restored from a copy, by the list beside the cluster file.

The stopped cluster's file and folders are copied. Later the job is deleted. The cluster is stopped, the file and all the folders
are put back on the machines' own disks, and `move` gives them a new etcd. No disk and no etcd knows of the deletion, yet the
nodes erase the job as they start, and nothing says so. 0.11.0 brings it back. In the control the file is put back under another name.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one that is deleted later).

**Cause.** known_deletions (src/client/deletions.cpp) is sealed by the keys, which the copy of the cluster file shares.
move_cluster (src/deploy/move.cpp) writes the list into the new file, and Control::Parts buries every job in it.

**Fix.** The fix of lead-15 is undone, since a lost job is worse than a revived one.

**Cost.** None: lead-15 now has a fix that erases nothing.
