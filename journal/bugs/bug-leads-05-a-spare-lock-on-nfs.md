# leads-05: a `spare.lock` keeps a node from starting on NFS

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_odd_machines.py::test_a_spare_lock_keeps_no_node_out_on_nfs`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** A data folder had a `spare.lock` ([guest-25](bug-guest-25-a-strangers-lock.md)). Under a preloaded library that locks as NFS does, its node said that another process was using the folder. No real NFS was tried.

**Cause.** NFS gives an exclusive lock only of a file that is open for writing, and any failure passed for a holder.

**Fix.** The file is opened for writing, if it can be.

**Cost.** None.
