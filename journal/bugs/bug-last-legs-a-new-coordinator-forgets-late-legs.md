# last-legs: a new coordinator does not know of legs that were stored after `cancel`

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/stopped_jobs_test.cpp`, `ANewCoordinatorKnowsOfLegsThatWereStoredAfterTheJobStopped`
- Found by: a developer, as a limit of an earlier fix

**How it showed.** With both holders of such legs gone, a read was short with no warning.

**Cause.** Only the coordinator's memory held what had arrived after the record was written.

**Fix.** Late legs raise [the high-water mark](../the-high-water-mark.md) in etcd.

**Cost.** A write or two after each `cancel`.
