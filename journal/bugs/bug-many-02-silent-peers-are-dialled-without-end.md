# many-02: dialling feeds on itself

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.NodesThatAreCutOffGrowQuiet` and `AMachineThatWasCutOffGetsBackThroughAThinLink`; `tests/unit/platform/network_test.cpp`, `Dialling.*`
- Found by: an independent test

**How it showed.** A silent node cost nine dials a second, without decline. After a cut of 25 s, a machine behind a link of 400 packets a second stayed out for over a minute (many-02b).

**Cause.** An unanswered node tried ever more relays, and sought each through strangers. A timeout counted as a refusal. Patience was under a second, however long a round trip took.

**Fix.** Dials, searches and changes of relay back off within budgets, and patience follows the kernel's round trip. That machine is back in 5 s. [The design](../overload.md) has the attempt that failed.
