# lead-02: a confirmed job is forgotten if all of etcd's disks are lost

- Class: lost data
- State: open
- Test: `tests/bugs/lead-02-a-job-dies-with-etcds-disks.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-02. Jobs that `submit` confirmed are forgotten when the three disks of etcd are lost, long after the 10 s that the row allows.

Three of five nodes run etcd, in their data folders as always. Those three disks are emptied; the two other nodes are never harmed.
A job that has stored nothing yet has its deed on two nodes for good, and both may be etcd's. The cluster then says that there is no
such job. In the control only the folders DATA/etcd are removed, and no job is lost.

Promises: P144 (a job outlives all of etcd's disks), P27 (never forgotten).

**Cause.** Deeds::keepers and is_twice (src/control/coordinator/deeds.cpp) take any two disks, though the deed's purpose is to outlive
etcd's. Census::nodes[].etcd_room tells which those are.

**Fix.** None yet. The plan is to count copies of chunks, seeds and deeds by one rule, and confirm nothing until it is met.
