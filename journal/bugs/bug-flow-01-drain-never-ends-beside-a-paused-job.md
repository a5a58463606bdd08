# flow-01: `drain` never ends beside a paused job

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.NorForAPausedJobThatFillsTheOtherNodes`
- Found by: an independent test (flow)

**How it showed.** `drain` never ends while a job with a large seed file is paused.

Three nodes with 32 MiB of particle memory get a job of 1.5 million listed seeds, whose wind file then goes away, so that it
pauses. All nodes are alive and their disks are nearly empty. `drain` of one node says "is handing over the shards that it
traces" for as long as the job is paused, and not one shard moves. So one user's missing file keeps the operator from
retiring any machine, though these shards have nothing that would be lost.

Promises: P226 and P228 (`drain` waits if the others' disks are full or the node is absent; otherwise it ends once they
hold the copies), P173, and P98 (a missing file pauses only its job).

**Cause.** Departures::hindrance (src/control/coordinator/departures.cpp) waits for `homes == 0`. A draining node gives up a
shard only once another has taken it, and Homes::reconcile (homes.cpp) skips the shard while `are_all_stocked` or
`!has_room`: the others each hold their 8 MiB of seeds, or 1,024 shards. In a paused job they never use those up.
Control: --control has 20,000 seeds, and the drain ends after the minute for which a slow home is borne.

**Fix.** A home that is draining, unfit or unable to store now gives up its shards though no other node has room. They wait at the coordinator, as a dead node's do. A draining node also ranks below an unfit one, so it is given no work when all the others lack the wind. See [the design](../why-a-job-cannot-advance.md).

**Cost.** Those shards take a later turn. A job that only a draining node could step is `paused`.
