# custody-03: a job that is beyond repair holds up every drain

- Class: other promise
- State: open
- Test: `tests/system/test_storage.py`, `test_a_job_that_is_beyond_repair_holds_up_no_drain_of_a_bystander`, expected to fail
- Found by: a developer, as the cost of a fix

**How it showed.** Every copy of 18 chunks was damaged, and the wind was gone. `drain` gave up at its timeout, though all that its node held was safe elsewhere.

**Cause.** No node could tell whether it had files out of sight, so all were taken to.

**Fix.** One was undone. It had a drain wait only for a node that gave a sign of missing files, by the lists of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md). A node on an old copy of its folder gives none, and a done job's only copies were given up (twelfth-01).
A node that has run since before the job was submitted could vouch for itself. The coordinator does not yet know which have. Delete the job, or stop the node and `forget` it.
