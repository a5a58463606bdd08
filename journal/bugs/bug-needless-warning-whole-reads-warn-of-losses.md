# needless-warning: whole reads of a cancelled job warn of losses

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/stopped_jobs_test.cpp`, `WithNoCoordinatorAWholeReadGivesNoWarningThoughTwoNodesAreSilent`
- Found by: an independent test of 0.16.0

**How it showed.** With etcd down, and two nodes dead or forgotten, every read warned.

**Cause.** The client took two silent nodes for a loss.

**Fix.** That guess is deleted. A read warns only if its own shards fall short of [the high-water mark](../the-high-water-mark.md).

**Cost.** None.
