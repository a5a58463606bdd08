# cloud-12: a cache fills its own disk

- Class: other promise
- State: fixed
- Test: `tests/unit/platform/cached_ranges_test.cpp`, `CachedRanges.LeaveAnEighthOfTheirOwnDiskFree`
- Found by: an independent test (cloud)

**How it showed.** With `DATA/cache` mounted apart, the cache left no eighth free.

**Cause.** Room was measured on the folder above.

**Fix.** The cache's own disk is measured too. Both margins hold, since two volumes may share one pool.

**Cost.** Two more calls of `stat` for each range that is kept.
