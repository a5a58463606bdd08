# flow-05: a node without workers deadlocks a large job

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.ANodeWithoutWorkersGivesUpShardsThatNoOtherHasRoomFor`
- Found by: an independent test (flow)

**How it showed.** One node that cannot keep a worker stops a large job for good, though the other nodes could trace it.

Three nodes with 32 MiB of particle memory get a job with C++ physics and 1.5 million listed seeds. On one node every
worker is killed as it starts. A small job of the same kind is left to the other two, and is done in seconds. The large one
stays `running` at a few per cent, with the two sound nodes idle, until the third is stopped.

Promises: P157 (a node that cannot keep a worker leaves the job to the others), P20/P156, P338, P15.

**Cause.** a circle of waits. The unfit node gives up a shard only once another has taken it, and Homes::reconcile
(src/control/coordinator/homes.cpp) skips the shard while `are_all_stocked` or `!has_room`. The others get room only by
finishing shards. But Supervisor::leg_limits (supervisor.cpp) holds their particles a few legs ahead of the oldest leg of
any living home, and the unfit node's shards never leave leg 0.
Control: --control has 20,000 seeds, and the same fault. --shards shows the same with no seed file, by over 1,024 shards a node.

**Fix.** A home that is draining, unfit or unable to store now gives up its shards though no other node has room. They wait at the coordinator, as a dead node's do. See [the design](../why-a-job-cannot-advance.md).

**Cost.** Those shards take a later turn, and load their wind again.
