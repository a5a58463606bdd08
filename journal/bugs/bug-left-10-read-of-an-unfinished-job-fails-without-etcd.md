# left-10: `read` of an unfinished job fails without etcd

- Class: other promise
- State: open
- Test: `tests/bugs/left-10-read-of-an-unfinished-job-fails-without-etcd.py`
- Found by: a test of what the fix of [custody-06](bug-custody-06-prefixes-are-refused-without-etcd.md) leaves

**How it showed.** With etcd down and every node up, `read` printed the job's prefixes and exited 1, against P31.

**Cause.** By P30, exit 0 needs to know that the job is not done, and only etcd can tell.

**Why no program can tell.** These nodes get the same messages as nodes that are cut off from an etcd through which newcomers have finished the job. The simulator shows that case: `Reading.NorCanAllTheNodesThatThereWereBeforeOthersJoined`. There exit 0 would break P29 and P30, so P31 yields. `export --partial` and `scan --partial` give the prefixes, and exit 0.
