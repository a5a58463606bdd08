# stall-01: eight jobs that await a third copy block the queue

- Class: hang or crash
- State: fixed
- Test: `tests/unit/control/places_test.cpp`, `Places.JobsThatAwaitAThirdCopyTakeNoneAndEndWhenItCanBeMade`
- Found by: an independent test (stall)

**How it showed.** Eight jobs that wait for a third copy keep every other job queued for good, on idle nodes.

Eight jobs with `copies = 3` run on three nodes, and one node is lost. They are traced to their end and pause, as P195 says.
A small job with two copies, for which two nodes are enough, then stays `queued`: "earlier jobs are being traced". None is.
The control, inline, has seven such jobs.

Promises: P25, P163 (none starves another), P15 (the others do not wait), P47 (the reason is true).

**Cause.** Coordinator::choose_traced frees a place only if Supervisor::hindrance() says so, but the state comes from
Supervisor::reason_to_pause(), which knows more reasons. A job with nothing left to trace keeps its place.

**Fix.** A job's state and its place now come from one `Blocker`. A job whose legs all have two copies leaves the nodes after about three seconds, whatever it still waits for: a third node, room for a third copy, or disks for its record. Its copies are made all the same. See [the design](../why-a-job-cannot-advance.md).

**Cost.** If such a job then loses a leg, it waits for a place to trace that again.
