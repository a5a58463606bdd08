# edge-01: a coordinator fills its own link with pulses

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.TenJobsOnThinLinksLoseNoNode`, `ANodeIsSentEachCutOnceThoughAnotherLacksIt` and `StaleAcknowledgementsKeepNobodyInOffice`
- Found by: an independent test

**How it showed.** Ten jobs on 64 nodes with links of 8 Mbit/s gave 48 to 144 verdicts of absence, and failed submits.

**Cause.** Nothing held pulses back, and each had every cut that any node lacked. Nodes answered pulses that were seconds old, and were called absent. Stale acknowledgements kept them from electing another.

**Fix.** Pulses have a window for each node, and follow the measured round trip. A cut is sent once. An acknowledgement counts as of when its report left. Those jobs now take 27 s, as on free links. [The design](../overload.md) has the rest.
