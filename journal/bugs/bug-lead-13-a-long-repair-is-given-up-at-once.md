# lead-13: `export --partial` gives up a long repair at its first hindrance

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/restless_test.cpp`, `Restless.ARepairIsGivenUpAMinuteAfterItsHindranceAndNotAfterItsStart`
- Found by: an independent test (lead)

**How it showed.** Row promises-21 (rest). Once a repair has run for a minute, a node's restart makes `export --partial` give up at once.

A done job is being traced again. One of two nodes is away for five seconds, and the job is done again soon after. The export does not
wait: it exits 0 with cut trajectories, as after a loss for good. It does label them so. In the control the same restart comes in the
repair's first seconds, and the export waits and is whole.

Promises: P198 (a read of a job that has been done waits up to a minute for a repair), P29; operating.md ("While a repair may still
succeed, it first waits for up to a minute").

**Cause.** Supervisor::reconcile_done (src/control/coordinator/supervisor.cpp) measures the minute from holed_at_, and not from the start of
the hindrance. Results::drive (src/client/results.cpp) settles as soon as it sees is_beyond_repair once.

**Fix.** The minute counts from the start of the hindrance. A break of under 30 s does not begin it anew, since a failing repair is tried again every 15 s.

**Cost.** `export --partial` may wait up to a minute longer for a repair that will fail.
