# lead-03: a job submitted while one member of etcd is away is lost with the other two's disks

- Class: lost data
- State: open
- Test: `tests/bugs/lead-03-two-of-etcds-disks-take-a-job.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-03. Two of etcd's three disks are lost, and jobs that were submitted while the third member was away are forgotten.

Two of the four nodes keep their disks, and one of those ran throughout. etcd starts again from the old log by itself, and nothing tells
of the loss. In the control the third member is there as the jobs are submitted.

Promises: P27 (never forgotten), P144 (a job outlives all of etcd's disks, and an etcd that goes back in time).

**Cause.** as in lead-02, Deeds::keepers (src/control/coordinator/deeds.cpp) may put both deeds on the very disks that hold etcd's two copies
of the job. Desk::judge_submission (desk.cpp) then confirms it.

**Fix.** None yet. The plan is to count copies of chunks, seeds and deeds by one rule, and confirm nothing until it is met.
