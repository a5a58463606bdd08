# core-38: `verify` passes with both copies on one host, while another host lives

- Class: other promise
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_verify_counts_the_copies_on_one_host_as_one`
- Found by: an independent tester of the operator's tools

**How it showed.** A second machine had joined and held nothing yet. `status` said `repairing`, but `verify` exited 0.

**Cause.** `verify` counted disks alone.

**Fix.** While several hosts are alive it counts the copies on one as one, as the coordinator does.

**Cost.** None.
