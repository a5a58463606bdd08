# rest-13: a cluster is healthy, and a job with `copies = 3` gives no reason, while a full third zone has no copy

- Class: other promise
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.AndTheJobTellOfAThirdHostThatWasPassedOver`
- Found by: an independent test (rest)

**How it showed.** A job with `copies = 3` is done in two zones while a third is alive with a full disk. Its status does not say so, and the cluster is healthy.

In the control the third zone's disk has room.

Promises: P172, P175, P211.

**Cause.** `store::Ring` leaves a zone with no working disk out of the spread (P184), and every count of copies went by that spread.

**Fix.** The ring also knows the spread of all that live. While the two differ, a done job with three copies is counted by both. If it falls short by the wider one, that is its reason, and a warning. A job that had its copies there before the disks filled says nothing.

**Cost.** A walk over the job's shards when its status is asked for after a change. One story waited for health in this state; it now waits for this warning alone, and for health once the zone is mended.
