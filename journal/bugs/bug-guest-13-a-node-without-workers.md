# guest-13: one node that cannot keep a worker stops the job, with no reason

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_workers.py::test_one_node_finishes_what_the_others_cannot_step`, `tests/system/test_workers.py::test_a_job_that_no_node_can_step_pauses_and_resumes`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** With the workers of one node in four killed as they started, the job stayed `running` for good, with no reason and
nothing in a log.

**Cause.** A task that failed as `unavailable` was tried again for ever, and nobody was told.

**Fix.** A node whose tasks have only failed for 3 s logs why, and reports that it is unfit for that job. For the job's shards and blocks
the coordinator then counts it as slow, and cuts anew at once; the node passes its particles on. `status` gives the reason, and the job is
`paused` if every node is unfit. After 15 s to 10 minutes the node may steal again, or is given work if no other is fit, and one task that
succeeds makes it fit. A pool that had no descriptors when it was made now gets them later, and a node that cannot load a physics which the
client could is unfit too.

**Cost.** A node's report has one more field. The job stands still for some seconds, and the legs in hand on that node are traced again.

**Review.** An independent review tried unfit nodes with one long leg and with short ones, an ensemble and grids, the coordinator's death, the
repair of a done job, and the fit and unfit nodes changing places. Every job got done, with the right results.
