# races-05: the disk cache takes the last inodes

- Class: other promise
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_the_disk_cache_leaves_inodes_for_results`
- Found by: the independent review of threads, caches and clocks in 0.4.0

**How it showed.** On a disk with few inodes the cache took them all, and the job stayed paused.

**Cause.** The cache looked only at free bytes.

**Fix.** It leaves a quarter of the inodes, or 16,384. A quota shows in neither count, so when a write of its own, or a trial of 4 MiB each second, is refused for room, it gives back a quarter for ten minutes. No test has a real quota.

**Cost.** One empty trial file a second, while the cache holds anything.

**Review.** An independent review saw the test fail on 0.4.0, whose job stayed paused.
