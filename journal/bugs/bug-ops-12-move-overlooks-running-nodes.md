# ops-12: `move` overlooked running nodes if etcd's were down

- Class: other promise
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_move_is_refused_while_a_node_without_etcd_runs`
- Found by: an independent test (ops)

**How it showed.** It exited 0 while two nodes ran, at addresses that it had been given.

**Cause.** It asked only the nodes that had run etcd.

**Fix.** It asks at every address that it knows: those, the file's contacts, and the new `--etcd`.

**Cost.** None. Without `--data` and without etcd, `move` still cannot know of a node at any other address. No program could: a node may join from any address with a copy of the file, and only etcd and the nodes learn of it. Refusing unless etcd answers would refuse every move. Such a node keeps its folder locked, so its successor exits and says so, and the cluster is unhealthy until `--nodes` have come.
