# rest-13: a cluster is healthy, and a job with `copies = 3` gives no reason, while a full third zone has no copy

- Class: other promise
- State: open
- Test: `tests/bugs/rest-13-a-job-is-done-in-two-zones-of-three-unannounced.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A job with `copies = 3` is done in two zones while a third is alive with a full disk. Its status does not say so, and the cluster is healthy.

In the control the third zone's disk has room.

Promises: P172, P175, P211.

**Cause.** a zone with no working disk counts as dead (P184), and neither the job's reason nor health tells of that. Not traced in the code.

**Fix.** None yet. The plan is to give that as the job's reason, and as a warning.
