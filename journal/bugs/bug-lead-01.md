# lead-01: on half-full disks a job's seeds get only two copies

- Class: lost data
- State: open
- Test: `tests/bugs/lead-01-half-full-disks-keep-seeds-twice.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-01. Five nodes all run etcd, two lose their disks, and a submitted job can never finish: its seeds were on those two alone.

Each disk holds more results than it can still take, though the seeds would fit several times over. `submit` exits 0 without a
word, and the cluster is healthy. In the control the disks have plenty of room, and the job outlives the same loss.

Promises: P38 and P39 (two of five may lose their disks with no effect), P240 (each node that runs etcd gets the seeds), P27, P12.

**Cause.** has_room in SeedFiles::targets (src/control/coordinator/seed_files.cpp) treats every copy beyond the second as a spare, even on
etcd's nodes, so the room goes to results, which could be traced again. SeedFiles::shortfall warns only below `copies`.

**Fix.** None yet. The plan is to count copies of chunks, seeds and deeds by one rule, and confirm nothing until it is met.
