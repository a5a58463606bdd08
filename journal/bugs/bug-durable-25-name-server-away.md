# durable-25: a name server that is away at start ends the node for good

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_node_that_cannot_look_up_its_name_may_be_started_again`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** The node exited 2, after which neither systemd nor trace.sbatch starts it again.

**Cause.** A failed look-up was called bad input.

**Fix.** It is `unavailable`, and so exit code 1.

**Cost.** A node whose name is misspelt is started again and again, and says why each time.
