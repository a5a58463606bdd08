# ops-17: `drain` does not hand over a long job's work

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.ADrainDoesNotWaitForALongLeg`
- Found by: an independent test (ops)

**How it showed.** A draining node does not hand over its work while a long job is young: `drain` waits until two legs of the whole job are stored.

The job needs over an hour, with default tuning. The other four nodes are sound and have room. After 150 s, `drain` still says "is
handing over the shards that it traces", and not one shard has moved. It would go on so for a good part of the job's run, however
long that is. (A job that is paused holds every drain for a minute in the same way.) The control cancels the job, and the
same drain then ends in seconds.

Promise: P226 and operating.md ("A draining node hands over its work"); P228 names the only reasons for which `drain` waits.

**Cause.** Nodes::post (control/coordinator/nodes.cpp) presents a draining node as merely slow. Homes::needs_home (homes.cpp) bears
"passing" slowness for leg_time_, and until two legs are stored Supervisor::place_homes sets that to the job's whole age, which
grows as fast as the wait.

**Fix.** A draining home's shards move at once. The time for which a slow home is borne is now fixed when it turns slow.

**Cost.** The leg in hand of those shards is stepped again. It was before too, only later.
