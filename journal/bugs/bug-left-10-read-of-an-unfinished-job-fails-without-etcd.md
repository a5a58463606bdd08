# left-10: `read` of an unfinished job fails without etcd

- Class: other promise
- State: open
- Test: `tests/bugs/left-10-read-of-an-unfinished-job-fails-without-etcd.py`
- Found by: a test of what the fix of [custody-06](bug-custody-06-prefixes-are-refused-without-etcd.md) leaves

**How it showed.** With etcd down and every node up, `read` printed the job's prefixes and exited 1, against P31.

**Cause.** By P30, exit 0 needs to know that the job is not done, and only etcd can tell.
