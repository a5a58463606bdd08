# ops-16: a cluster is healthy while etcd's full disks refuse every job

- Class: wrong answer
- State: open
- Test: `tests/bugs/ops-16-healthy-while-every-job-is-refused.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** The cluster is healthy, with no trouble and no warning, while `submit` refuses even the smallest job for want of room for etcd.

Another program fills the disks of the three nodes that run etcd, but for 8 MiB. The other two nodes have room. Every `submit`
exits 1, and etcd will die when its log next grows, but `tidewright_cluster_healthy` stays 1. Before the disks are filled, the
same job is taken.

Promise: P212 (0 if jobs cannot run), P211 (a line for each thing that is wrong).

**Cause.** the coordinator knows it (NodeFacts::etcd_room), but only JobBook::submit looks. Nodes::trouble
(control/coordinator/nodes.cpp) and Health::of (control/health.cpp) do not.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
