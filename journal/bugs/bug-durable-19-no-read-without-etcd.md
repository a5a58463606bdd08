# durable-19: after a restart, a done job cannot be read while etcd is down

- Class: other promise
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.ADefinitionIsServedWithoutTheRegistryAfterARestart`; `tests/system/test_deeds.py::test_a_done_job_is_read_without_etcd_after_a_restart`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** All nodes were up and held the chunks. With etcd stopped, `read` exited 1 for any job older than the last restart (also promises-03).

**Cause.** A reader needs the job's definition, which nodes had only in memory.

**Fix.** Any node that has the job's deed answers from it. A coordinator that has not got a definition from etcd within half a second fetches it from such a node.
With no coordinator, the client asks the holders of the first shard.

**Cost.** None.
