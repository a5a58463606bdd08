# store-05: a node kept a file open for each stored job

- Class: hang
- State: fixed
- Test: `tests/unit/platform/disk_test.cpp`, `RealDisk.FilesThatEndUnsyncedDoNotAllStayOpen`
- Found by: an independent test (store)

**How it showed.** A node with a limit of 160 descriptors stored nothing after some 60 small jobs.

**Cause.** A file ends with a mark that is never synced. Unsynced files stayed open, so that the kernel would not forget a failed write.

**Fix.** With 32 open, the file that has rested longest is synced and closed. If that sync fails, the file's next sync says so.

**Cost.** At most one more sync for each file, unless a node writes to more than 32 at once.
