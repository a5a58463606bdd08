# core-35: a job stands still for minutes after a cut link is mended

- Class: hang or crash
- State: fixed
- Test: `tests/unit/exchange/exchange_test.cpp`, `Exchange.ALinkIsProbedAgainWhenItsNodeReturnsToTheView`
- Found by: the simulator, in seeds 71013955 and 71190721 with `--unequal`

**How it showed.** On two nodes whose link had been cut many times, a job stood still for two minutes, took a step, and stood still again. The link was sound by then.

**Cause.** A node probes its links only while a living node owes it an echo. Nothing began the probes again when an absent node returned. With no other traffic on that link, its lost frames counted as still on their way for good, so a lost particle was missed only by the last resort, after 120 s.

**Fix.** Every new view brings one more round of probes.

**Cost.** None.
