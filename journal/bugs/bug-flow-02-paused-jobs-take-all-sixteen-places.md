# flow-02: paused jobs take all sixteen places

- Class: hang or crash
- State: fixed
- Test: `tests/sim/stories/blocked_test.cpp`, `Blocked.TrialsOfManyPausedJobsTakeNoPlace`
- Found by: an independent test (flow)

**How it showed.** Many jobs that are paused for a missing wind file keep a sound job of lower priority in the queue, for good.

One user has 200 jobs, of priorities 1 and 2, on a file that goes away. Another submits a one-second job on a synthetic
flow, with the default priority. The nodes are idle, but it stays `queued`, with "earlier jobs are being traced", for as
long as the file is away. Sixteen of the stuck jobs are shown as `running` at every moment.

Promises: P225 (jobs that are paused for their own input take no place), P98 (other jobs go on), P25/P163.

**Cause.** Coordinator::choose_traced (src/control/coordinator/coordinator.cpp). Beyond eight hindered jobs, each is set aside
for 15 s and then tried again in a full place, at its own priority, until a node reports the missing file some 2.5 s later.
From about 120 such jobs on, these tries fill all sixteen places all the time.
Control: --control gives the 200 jobs one priority, so that they fill only eight places.

**Fix.** A job that was set aside is tried in one of eight places for trials, the longest waiting first. It takes a full place only once it has got further than ever. It stays `paused` until it takes a step. See [the design](../why-a-job-cannot-advance.md).

**Cost.** Nodes may have 32 open jobs at once, where they had 24.
