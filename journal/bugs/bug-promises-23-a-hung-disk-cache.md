# promises-23: a hung disk cache stops a job

- Class: other promise
- State: fixed
- Test: `faults/test_useless_disks.py`, `test_wind_is_read_though_some_cache_disks_hang`
- Found by: an independent review, with the promise check on 8 nodes in 3 zones, seed 111102

**How it was closed.** Only the cache's own threads touch its disk, and a reader waits for them only while they get on. See [useless disks](../useless-disks.md).

**How it showed.** A job was `paused` for 128 s and blamed a sound web server. The node that it named had `--cache-disk` on a frozen disk. Nothing was lost or wrong.

**Cause.** The threads that read wind also use the cache's files, and its watcher probes the disk while it holds the cache's lock. The test's job finishes without the option.
