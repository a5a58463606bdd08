# stall-07: a pause of all nodes is charged to the job in hand

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.APauseOfAllNodesIsChargedToNoJob`
- Found by: an independent test (stall)

**How it showed.** After all nodes were paused, a job that had a task in hand gets no more turns until another job has had as long as the pause.

A short job runs beside a long one on four nodes. The nodes are suspended for eight hours (they are stopped, and a preloaded
library moves their steady clocks on). The short job, with seconds of work left, then stands still. The control, inline, stops
them for one second. With `--real` no clock is moved: the nodes are truly stopped for 100 s, which has the same effect for 100 s.

Promises: P25, P163 (none starves another, a short job passes a long one), P180 (through faults too), P12, P19.

**Cause.** Threads::step times a task by the raw clock, and Tracing::finish adds that to the job's `served`. Tracing::next_task
bounds the lead of a job only when it is chosen, which the one that is hours ahead no longer is.

**Fix.** A task counts only for the time that its node was awake, by a `Watch` that is read at every beat. The same time feeds the costs of bricks. A dear task still counts in full, since the event loop runs beside it.

**Cost.** A pause still counts for up to one second.

**The test.** It fails with the fix taken out.
