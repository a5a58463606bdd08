# steward-13: one node that checks its disk makes `restore` fail

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/rereading_test.cpp`
- Found by: an independent test (steward)

**How it showed.** While any one node rereads its disk after a restart, `restore` exits 1, though the other nodes are ready and `submit` works.

One node of four restarts, and its first reads of an old job's chunks are slow, as a large disk's check is. `restore` gives up after 12 s with
"the nodes are still telling which jobs they hold", and so would every job of a long restore that came up in that minute. The node has told
its jobs by then. The controls are a job that is traced meanwhile, and the same `restore` after the node is stopped. It needs strace.

Promises: P370 (`restore` outlasts a lost node), P15 (the others do not wait). P231 names what waits for a check, and `restore` is not there.

**Cause.** Desk::take_backed_up (src/control/coordinator/desk_changes.cpp) refuses a new job while `outlook_.gathering`, which holds for a
minute of any node's check. The reply is not marked as advancing, and Restorer::restore (src/backup/restore.cpp) does not ask again.

**Fix.** The refusal is marked as advancing for the first two minutes of gathering, so the client waits. The restore still begins only after the check, which holds it up for a minute at most.
