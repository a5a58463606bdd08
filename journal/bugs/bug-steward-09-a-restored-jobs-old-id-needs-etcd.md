# steward-09: a restored job's old id cannot be read while etcd is down

- Class: other promise
- State: fixed
- Test: `tests/system/test_void_notes.py::test_a_former_id_is_read_without_etcd`
- Found by: an independent test (steward)

**How it showed.** While etcd has no quorum, a restored job cannot be read by its old id, though it can by its new one.

A job is backed up, and restored into another cluster of five nodes. Two of the three that run etcd are killed. Every chunk has a living
copy, and `read NEW` gives all the records. `read OLD` exits 1. The control reads both before the fault.

Promises: P31 (results can be read while etcd is down), P439 (a restored job's old id serves for reading).

**Cause.** Only the coordinator knows former ids, and Desk::try_to_answer (src/control/coordinator/desk.cpp) looks them up only after a
fresh write to etcd. Worker::answer (src/control/worker.cpp) goes by a job's own id alone, though its status has `former_ids`.

**Fix.** A node looks former ids up in its bulletin, and a coordinator that has lost etcd in its book. Such an answer is unconfirmed, as is one for the new id.
