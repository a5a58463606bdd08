# reader-06: a recorded truth selects trajectories 0 and 1

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-06-a-recorded-truth-selects-trajectories-0-and-1.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** A physics records a truth, `beached`. Python gives it back as 0.0 and 1.0. `job.dataset(trajectory=ds.beached.isel(obs=-1))` then has as many rows
as the job, all copies of trajectories 0 and 1. `scan` and `export` look at just those two. Likewise a list of truths in `time=` is taken
for the times 0 and 1 of a synthetic flow, though an array of them is refused.

Promises: P178, P274 ("`trajectory` and `member` also take a mask"), P70. A refusal would do.

**Cause.** python/tidewright/selections.py, _checked() and _listed(), know a mask only by its dtype, even if it is labelled along `trajectory`, has one
value for each and holds only 0 and 1. python/tidewright/times.py, moment_text(), takes a bool for a number.

**Fix.** None yet. The plan is to mend the function that the cause names.
