# store-12: `verify` does not wait for a node that checks its disk

- Class: other promise
- State: open
- Test: `tests/bugs/store-12-verify-does-not-wait-for-a-check.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** After a restart `verify` does not wait for a node that is checking its disk, but exits 1 at once and says that copies are lost.

It takes a job whose file has no index: one under a MiB, or one that was written just before the stop. The node's first read is slow here,
as it is behind other jobs' files on a large disk. In the control the job is large enough for an index, and `verify` waits and exits 0.

Promise: P231 (until the copies have been reread, `verify` waits).

**Cause.** Results::verify (src/client/results.cpp) asks only the holders that Catalog::locate names. A node that has not yet scanned the file
is not among them, and Desk::look_up answers Locate whether or not nodes are checking.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
