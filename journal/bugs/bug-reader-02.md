# reader-02: a job's Dataset denies its NaN

- Class: other promise
- State: open
- Test: `tests/bugs/reader-02-a-jobs-dataset-denies-its-nan.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** A physics records NaN for some particles, but not for particle 0. `job.dataset()` and `tw.trace(cluster=...)` still list that variable in
`tidewright_without_nan`. Going on from that untouched result is then refused: "its 'q' has missing values, and had none when it was exported".
The same call without a cluster, and the job's export, are right.

Promises: P270, P288, P69, P87.

**Cause.** python/tidewright/results.py, job_dataset(), takes the attributes from an export of trajectory 0 alone, and drops only its ids and digest.

**Fix.** None yet. The plan is to mend the function that the cause names.
