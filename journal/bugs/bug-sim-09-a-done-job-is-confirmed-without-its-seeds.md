# sim-09: `submit` did not wait for the seeds of a job that was done already

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/submission_test.cpp`, `Submission.AJobThatIsDoneAlreadyStillAwaitsItsSeeds` and `Submission.SeedsAreNotLeftWithASideThatIsAboutToLoseTheLead`
- Found by: the simulator, seeds 7000000004225, 7000000003677 and 7000000001735

**How it showed.** A tiny job was done before its `submit` returned. That then succeeded with the seeds on too few disks or in too few zones (P183, P194), or on a side of a partition that was about to lose the lead. It has not been tried on real processes.

**Cause.** Only an open job's seeds were waited for. A done one needs them too, to trace lost chunks again.

**Fix.** `submit` waits for the seeds whatever has become of the job. A first fix left out failed jobs, which seed 6000000003978 showed. A side that may be about to lose the lead does not begin a new job with seeds, since a done job cannot be withdrawn. And `drain` waits while any seeds have fewer than their `copies`, as it does for deeds and chunks, even if the leaving nodes hold none of them. Only seed 7000000001735 tests that.

**Cost.** A job with seeds begins once half of the nodes have answered a pulse, so up to a heartbeat later.
