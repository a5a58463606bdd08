# lead-06: under `up`, emptied data folders lose a job's seeds

- Class: lost data
- State: open
- Test: `tests/bugs/lead-06-up-keeps-no-seeds-with-etcd.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row promises-01 (rest). Under `up`, a job with a small seed file pauses for good once the nodes' data folders are emptied.

All three members of etcd are intact, and the job is still listed. In the control the job draws its seeds, and finishes after the same
loss. 0.8.0 finishes both, so this is a regression.

Promises: P27 (a submitted job is durable), P12, P153 (a paused job resumes by itself).

**Cause.** etcd_nodes (src/control/coordinator/seed_files.cpp) gives seeds the durability of etcd only where nodes run its members.
Under `up` none does, and nothing else keeps seeds in etcd or beside it, however few they are.

**Fix.** None yet. The plan is to count copies of chunks, seeds and deeds by one rule, and confirm nothing until it is met.
