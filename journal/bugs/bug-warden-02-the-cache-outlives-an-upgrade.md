# warden-02: the disk cache keeps an older version's wrong bytes

- Class: wrong answer
- State: fixed
- Test: `tests/unit/platform/disk_cache_test.cpp`, `DiskCacheTest.ServesNothingThatAnotherVersionKept`
- Found by: an independent test (warden)

**How it showed.** Ranges that 0.11.0 had taken wrongly (cloud-04) were served after the upgrade.

**Cause.** A range's name had no version in it.

**Fix.** It has.

**Cost.** The cache starts cold after each upgrade.
