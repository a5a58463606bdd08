# lead-07: two nodes of one name stall a job

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_names_and_links.py`, `test_a_second_machine_of_a_living_nodes_name_exits`
- Found by: an independent test (lead)

**How it showed.** Row durable-62 (rest). A replaced machine that runs no etcd boots again under its old name, and sound jobs are refused or stall.

The name has been given to a new machine, which happens to lead. The two take the lead from each other about once a second. A job stays
`running`, or `repairing` if a copy on the old machine was counted, which nobody can reach. Neither exits, and `status` shows only one.
In the control the old machine stays off, and the job takes some ten seconds.

Promises: P12, P15, P50 (`status` tells the truth about nodes), P205 (a machine that returns after it was replaced exits 2), P32.

**Cause.** Each took the other for an earlier process at its address.

**Fix.** A node takes the lead from its own address at once only if that lead had the same disk, and only once. If that lead goes on writing, with most nodes behind it, the node exits 2.
If neither leads, the one that the coordinator's pulses reach sees that another was let in at its address, and names that process in etcd. One that is so named, and has never been reached, exits 2.

The disk was first put into the lead's own entry. That was undone: a stray node of 0.11.0 could not have read it, and would have kept taking the lead.

**Cost.** Two more keys in etcd. A coordinator that comes back with a new disk is replaced about a second later. A namesake that has once led by itself, and then loses the lead to a third node, stays running but unused.
