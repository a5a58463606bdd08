# durable-71: `pkill tidewright` leaves `run`'s etcd and its folder

- Class: other promise
- State: fixed
- Test: `tests/system/test_coordinator.py::test_run_leaves_nothing_behind_though_its_janitor_is_signalled_too`
- Found by: an independent tester of the operator's tools

**How it showed.** After SIGTERM to every process of that name, three members of etcd ran on, and the temporary folder stayed.

**Cause.** The child that cleans up was killed too, and `run` only waited for it.

**Fix.** The child ignores SIGINT, SIGTERM and SIGHUP. If it is killed all the same, `run` cleans up itself.

**Cost.** None. SIGKILL to both still leaves the cluster, which `down --dir` stops.
