# store-08: healthy with one of two hosts lost (also ops-06)

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.MissesOneOfTwoHostsThatNameNoZoneUntilItIsForgotten`
- Found by: an independent test (store)

**How it showed.** Every copy lay on the one machine that was left, and nothing warned.

**Cause.** Only zones with names were expected back, though a host is the zone of a node that names none.

**Fix.** Hosts are expected back too, until their nodes are drained or forgotten. Of a node that has not been seen since all stopped, the address tells the host.

**Cost.** None.
