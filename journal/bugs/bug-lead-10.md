# lead-10: a replaced wind file that keeps its size and time is used

- Class: wrong answer
- State: open
- Test: `tests/bugs/lead-10-a-wind-that-keeps-its-time-is-traced.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-11. A wind file is replaced after `submit` by another of the same size and time, and the job is done on the new wind.

Uncompressed forecasts all have one size, and archives or images that fix their files' times give them one time. The job waits in the queue
meanwhile. In the control the new file has its own time, and the job fails. A job that fails, pauses or has the first wind's records passes.

Promises: P97 (no byte is used unless it is from the object that `submit` pinned), P2.

**Cause.** FileStore::check (src/platform/real/objects/file_store.cpp) compares size and mtime only. object_of() notes the inode and ctime,
which both differ here, but nothing then asks whether the bytes do: `submit` keeps no checksum of them.

**Fix.** None yet. The plan is to vet each answer whole, and pin more than size and time.
