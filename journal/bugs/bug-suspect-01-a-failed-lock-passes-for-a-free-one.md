# suspect-01: a lock that fails passes for a free one

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_lock_that_fails_is_not_taken_for_one_that_is_free`
- Found by: an independent reading of the code (spec)

**How it showed.** On a stand-in for NFS whose locks fail with `EIO`, `move --data` went on without the lock, as a node would. Two machines could then use one folder, against P243.

**Cause.** `lock_against_other_machines` (src/platform/real/disk.cpp) took every error of `statfs`, `open` and `fcntl` to mean that the file system has no locks.

**Fix.** It goes on only if the file system says that it has no locks (`ENOLCK`, `ENOSYS`, `EOPNOTSUPP`, `EINVAL`), or can take no new file (`ENOSPC`, `EDQUOT`, `EROFS`). After any other error it exits 1, so the node is started again.

**Cost.** A node does not start while its lock file cannot be opened.
