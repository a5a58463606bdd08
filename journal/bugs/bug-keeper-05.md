# keeper-05: one unwritable deed keeps a job running, with no reason

- Class: hang or crash
- State: open
- Test: `tests/bugs/keeper-05-one-unwritable-deed-keeps-a-job-running.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** If one deed file cannot be appended to, a job on two nodes stays `running` for ever, with no reason, in a healthy cluster.

Writes to one node's JOB.job fail, as on a bad last sector. The rest of that disk works: all the job's chunks are stored twice, and
later jobs get done. The control has no fault.

Promises: P153, P47, P208 (a job that cannot go on says why), P211.

**Cause.** Papers::write (src/store/papers.cpp) only ever appends to the same file. The failure marks the disk for a second, until
Log::probe clears it, and Supervisor::reconcile_open has no reason for a job that waits in Deeds::spread_ending.

**Fix.** None yet. The plan is to write a new file when an append fails, and give the wait a reason.
