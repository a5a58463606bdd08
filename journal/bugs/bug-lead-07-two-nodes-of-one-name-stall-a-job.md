# lead-07: two nodes of one name stall a job

- Class: hang or crash
- State: open
- Test: `tests/bugs/lead-07-two-nodes-of-one-name-stall-a-job.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row durable-62 (rest). A replaced machine that runs no etcd boots again under its old name, and sound jobs are refused or stall.

The name has been given to a new machine, which happens to lead. The two take the lead from each other about once a second. A job stays
`running`, or `repairing` if a copy on the old machine was counted, which nobody can reach. Neither exits, and `status` shows only one.
In the control the old machine stays off, and the job takes some ten seconds.

Promises: P12, P15, P50 (`status` tells the truth about nodes), P205 (a machine that returns after it was replaced exits 2), P32.

**Cause.** Election::reason_to_replace (src/control/election.cpp) takes any lead with its own address for a dead process's, however often it
comes back. Nodes::join (src/control/coordinator/nodes.cpp) likewise lets two living incarnations with different disks alternate.

**Fix.** None yet. The plan is to record the disk's id, and end a superseded node with exit 2.
