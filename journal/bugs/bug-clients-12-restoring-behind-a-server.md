# clients-12: restoring a file behind a web server fails the job that waits for it

- Class: other promise
- State: fixed
- Test: `tests/system/test_stores.py::test_a_file_that_is_being_restored_behind_a_server_pauses_the_job`
- Found by: an independent tester of the clients

**How it showed.** While `cp -p` was putting the file back, the paused job failed with "has changed".

**Cause.** Only files that are named by their paths were given time to become whole.

**Fix.** Both stores share that patience. Where a large Zarr array is pinned in groups, a group that differs on a web server pauses the job,
as a newer file does. S3 shows only whole objects, and is as before.

**Cost.** An object that has really changed fails the job 3 seconds later, or 30 if it has shrunk. In such a group it pauses the job, and
says why.
