# races-02: hung reads of a few jobs stop all reading on a node

- Class: hang or crash
- State: fixed
- Test: `tests/unit/supply/sharing_test.cpp::Sharing.TheHungReadsOfDeletedJobsDoNotStopOthers`
- Found by: the independent review of threads, caches and clocks in 0.4.0

**How it showed.** After five jobs on a filesystem that hung, a job on a sound file stayed `running` at 0%.

**Cause.** A node began no read beyond 512, and hung ones stayed in the count.

**Fix.** Beyond 512, each job may still have two. At 1,024, which takes hundreds of hung jobs, a job that is refused pauses and says why.

**Cost.** A node with hung reads may have up to 1,024 threads for reading, and not 512.
