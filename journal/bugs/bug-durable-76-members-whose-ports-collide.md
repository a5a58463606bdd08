# durable-76: `init` accepts members whose ports collide

- Class: other promise
- State: fixed
- Test: `tests/system/test_deploy.py::test_bad_arguments`
- Found by: an independent tester of the operator's tools

**How it showed.** `init --etcd a:7400,a:8400,a:9400` wrote a cluster file whose members could never form a quorum.

**Cause.** Each also uses the ports 1000, 2000 and 3000 above its own. Only their own were compared.

**Fix.** `init` compares all four, and names the two nodes and the port.

**Cost.** None. Two names for one machine are not noticed.
