# stall-08: `drain` waits for a job's second leg

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.ADrainDoesNotWaitForALongLeg`
- Found by: an independent test (stall)

**How it showed.** `drain` does not end while a running job has stored fewer than two legs, however long that is. Some jobs have only two.

Two jobs of four legs have steps that are cheap at first and then dear, and minutes left in the leg in hand. With two legs stored,
the node hands over its shards within seconds: that is the control, inline. With one leg stored, `drain --timeout 90` fails:
the node "is handing over the shards that it traces". It is not, and will not before the second leg is stored.

Promise: P226 (a draining node hands over its work). P228 lists when `drain` waits, and this is not among them.

**Cause.** Homes::needs_home bears a slow or draining home for `leg_time_`. Supervisor::place_homes estimates that as the job's
running time over max(legs stored, 1), so the deadline moves on as fast as time does. A slow home is kept likewise.

**Fix.** A draining home's shards move at once. The time for which a slow home is borne is now fixed when it turns slow.

**Cost.** The leg in hand of those shards is stepped again. It was before too, only later.
