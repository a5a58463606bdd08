# custody-03: a job that is beyond repair holds up every drain

- Class: other promise
- State: fixed in part: a bystander that has restarted since the job was taken still waits
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfOtherNodesHoldUpNoDrain`. For the rest, `tests/system/test_storage.py`, `test_a_job_that_is_beyond_repair_holds_up_no_drain_of_a_restarted_bystander`, expected to fail
- Found by: a developer, as the cost of a fix

**How it showed.** Every copy of 18 chunks was damaged, and the wind was gone. `drain` gave up at its timeout, though all that its node held was safe elsewhere.

**Cause.** No node could tell whether it had files out of sight, so all were taken to.

**What failed.** The first fix had a drain wait only for a node that gave a sign of missing files, by the lists of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md). A node on an old copy of its folder gives none, and a done job's only copies were given up (twelfth-01).

**Fix.** A process that is older than a job has itself written every file of it that its folder has had, and remembers them. If it misses none, it holds up no drain. A file that reads as damaged now counts as missed.
The coordinator notes in etcd, under `roster/starts`, the place of the next job when it first sees each process. So no clocks are compared, and a new coordinator knows it too.
A job that was restored from its deeds may be older than its place suggests, so its record says that it was, and no process counts as older.

**Cost.** 16 bytes a node in etcd, written when nodes start. One more field in a job's record.

**Why a node that has restarted still waits.** A bystander's folder has the very bytes that an old copy of a holder's folder can have. Only a record of every holder, kept elsewhere before it takes a chunk, could tell them apart, and that would put etcd in the path of every copy. To call both safe loses data. Delete the job, or stop the node and `forget` it.
