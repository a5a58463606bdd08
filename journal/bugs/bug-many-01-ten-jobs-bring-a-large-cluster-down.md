# many-01: ten ordinary jobs bring 4,099 nodes down

- Class: hang or crash
- State: fixed in part
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.TenJobsOnThinLinksLoseNoNode`, on 64 nodes. Nothing tests it at its own size
- Found by: an independent test

**How it showed.** With no fault, the coordinator grew to 4.4 GiB, 941 running nodes were called absent, and eight of ten `delete`s failed. Nothing had recovered after six minutes.

**Cause.** Every job spread over all nodes (many-03), and filled the links. Pulses (edge-01) and dials (many-02) then kept them full. Each peer could queue 8 MiB of control frames, with no total.

**Fix.** Those two are mended, and all queues have one bound. many-03 is mended too, but the run on 4,099 nodes has not been repeated. [The design](../overload.md) has a run on 1,027, where 0.16.0 does not collapse either. With [sectors](../sectors.md), ten jobs there take as long as one of the same work.
