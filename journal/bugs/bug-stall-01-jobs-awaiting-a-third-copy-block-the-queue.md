# stall-01: eight jobs that await a third copy block the queue

- Class: hang or crash
- State: open
- Test: `tests/bugs/stall-01-jobs-awaiting-a-third-copy-block-the-queue.py`, expected to fail
- Found by: an independent test (stall)

**How it showed.** Eight jobs that wait for a third copy keep every other job queued for good, on idle nodes.

Eight jobs with `copies = 3` run on three nodes, and one node is lost. They are traced to their end and pause, as P195 says.
A small job with two copies, for which two nodes are enough, then stays `queued`: "earlier jobs are being traced". None is.
The control, inline, has seven such jobs.

Promises: P25, P163 (none starves another), P15 (the others do not wait), P47 (the reason is true).

**Cause.** Coordinator::choose_traced frees a place only if Supervisor::hindrance() says so, but the state comes from
Supervisor::reason_to_pause(), which knows more reasons. A job with nothing left to trace keeps its place.

**Fix.** None yet. The plan is to give places only to jobs that have something to step.
