# suspect-03: `init` takes 0.0.0.0

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_cluster_is_not_given_an_address_that_no_node_can_have`
- Found by: an independent test (ops)

**How it showed.** `init --etcd 0.0.0.0:7400` exited 0, and so did `move`. No node can have that address, so the cluster never started, against P52.

**Cause.** Only `node` checked for it, and by its spelling.

**Fix.** `Address::is_wildcard` answers for all three, and they exit 2.
