# flow-01: `drain` never ends beside a paused job

- Class: hang or crash
- State: open
- Test: `tests/bugs/flow-01-drain-never-ends-beside-a-paused-job.py`, expected to fail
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

**Fix.** None yet. The plan is to have a draining or unfit home release its shards without awaiting a taker.
