# keeper-04: a job submitted while nodes check their disks gets only two copies of its seeds

- Class: lost data
- State: open
- Test: `tests/bugs/keeper-04-seeds-skip-nodes-that-are-checking.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** A job that is submitted while nodes check their disks gets only two copies of its seeds, and `submit` says nothing.

Five nodes, which all run etcd, are restarted, and reread their disks slowly, as large ones take hours to. They are alive,
writable and nearly empty. `submit` returns with the seeds on two. Those two lose their disks, which etcd outlives. It still has
the job, which pauses for good. In the control the check is quick, and the job outlives the loss of two disks.

Promises: P240 (each piece goes to 4 nodes, and to each that runs etcd), P39, P27, P12.

**Cause.** `has_room` in SeedFiles::targets (src/control/coordinator/seed_files.cpp) demands `ready`, so awaits_copies finds no target
to wait for. Unlike lead-01, no disk is short of room.

**Fix.** None yet. The plan is to count copies of chunks, seeds and deeds by one rule, and confirm nothing until it is met.
