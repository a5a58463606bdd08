# files-23: a node with a hung read neither stops nor begins again

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_a_node_stops_although_a_read_hangs`
- Found by: a developer, following a lead of the review of threads and clocks

**How it showed.** A node whose store hung did not end on SIGTERM until the read gave up, which on a hard mount is never. A node that begins again because etcd is new stops in the same way first.

**Cause.** The pool of reading threads was joined.

**Fix.** A node waits a second for its reads, and then leaves them behind, with the stores that they use. The program then ends without taking its libraries down.

**Cost.** A read that was left behind keeps its job's wind in memory until it ends, and does not count towards the bound on hung reads.
