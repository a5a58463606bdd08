# edge-03: every stored job slows every later one

- Class: other promise
- State: open
- Test: `tests/bugs/edge-03-every-stored-job-slows-every-later-one.py`
- Found by: an independent test of 0.16.0

**How it showed.** Over 2,500 tiny jobs, each cost more processor time than the last, and kept 27 KB of the coordinator's memory, where 640 bytes a shard are stated (P55, P147). The script runs 1,000.

**Cause.** From a profile: the coordinator walks all supervisors for each bundle of reports and each pulse, and every node walks all jobs at each change. A done job keeps its whole `Supervisor`.

**Why it is open.** No fix has been tried.
