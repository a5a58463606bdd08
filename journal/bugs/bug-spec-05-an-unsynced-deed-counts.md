# spec-05: a deed whose sync had failed counted after a restart

- Class: other promise
- State: fixed
- Test: `tests/unit/store/doubt_test.cpp`, `Doubt.ADeedWhoseSyncFailedCountsOnlyOnceWrittenAgain`
- Found by: an independent test (spec)

**How it showed.** Every sync of a deed failed. Its node restarted, read it from the page cache, and the job was done.

**Cause.** The result of the sync at the start was dropped.

**Fix.** Such a deed is doubted until all of it has been written again. Linux reports a failed write-back only once, so deeds are also dropped from the cache before they are read. No test shows that second part.

**Cost.** Deeds on a read-only disk restore jobs, but no longer count as copies. A start reads every deed from the device.
