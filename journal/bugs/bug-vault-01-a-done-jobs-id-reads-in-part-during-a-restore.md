# vault-01: a done job's id reads in part during a restore

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_partly_restored.py`
- Found by: an independent test of 0.16.0

**How it showed.** `restore` was interrupted, and `read OLD-ID` printed some trajectories and exited 0.

**Cause.** The old id led to an open record, which the client took for a job that was never done.

**Fix.** Only done jobs are backed up, so `Results::open`, through which every read passes, refuses a former id until the job is complete. Under its new id, which was never done, it gives prefixes with a warning.
If an etcd that went back has the original as unfinished, its readers too are led to the restored copy.

**Cost.** None.
