# warden-03: `move` took a running cluster of another version for stopped

- Class: other promise
- State: fixed
- Test: `tests/system/test_unready_nodes.py`, `test_a_move_is_refused_while_a_node_of_another_version_runs`, `test_up_starts_nothing_beside_nodes_of_another_version` and `test_a_client_of_another_version_is_refused_and_names_both`
- Found by: an independent test (warden)

**How it showed.** `move` exited 0 and replaced the keys while 0.11.0 ran. Clients said that no node answers, and `up` waited for three minutes.

**Cause.** A node of another version shows the cluster's keys and then hangs up. Only answers were counted.

**Fix.** A connection remembers such a node. `move` takes it for running, and clients name both versions. `up` asks the nodes that run another program before it starts anything, and exits 1 if their version differs.

**Cost.** `up` no longer restarts stopped nodes beside those of another version, which they could not have joined.
