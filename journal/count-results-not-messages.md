# Count results, not messages

**Problem.** Each particle must yield exactly one trajectory through crashes, pauses and partitions, and we must know when the job is over
without a barrier.

**Options.** These were weighed on the literature (`docs/research/literature.md`, parts 3 and 4), not built.

| Option | What it costs |
|---|---|
| Hand each particle over exactly once, with a log | A synced write for each hop. A particle hops about 1,000 times, a microsecond of stepping apart. |
| Detect quiet (four counters, credit, IExchange) | Hangs on a crash, and can end early on a duplicate. Quiet survivors do not prove that the dead node's work was done. |
| Global checkpoints and rollback | One paused node holds up every checkpoint, and one loss rolls everybody back. |
| **Keep an account of results, and redo what is missing** | Needs determinism, which we promise anyway. Chosen. |

"Every chunk is on two disks" only ever becomes more true, and does not mind duplicates. So hops, queues and ownership are all soft state.

**Particles go home after each leg.** The first design had them carry on, and send checkpoints home. We changed that before building it, by
reasoning: the checkpoint crosses the cluster anyway, so going home adds one crossing in a leg of 1,200 steps, which has some 40 hops between
bricks. In return:
- A duplicate dies at the end of its leg. Nothing has to hunt for it.
- A home's memory is bounded by three open legs, with no further protocol.
- A particle carries its home's number, so no other node needs to know who is home to what.

There is no barrier in this: a particle that is back leaves again at once.

**Telling lost from late.** Under skew a queued leg looks late, and a timeout would resend it just when the cluster is busiest. So a home
resends only when the gathered frontier shows that *no node has work* for that leg, and no result has come for a moment. A long timeout
with backoff stands behind that. After three tries the home steps the particle itself.

**A trap.** A result at the step where two legs meet can belong to either: a particle may stop at the end of one, or meet a fill value at the
start of the next. The first version decided from the home's own state. A stale result from an earlier home could then have been put in
the wrong leg. Particles now carry the parity of their leg, and `home_test.cpp` keeps the case.

**What going home costs.** We did not build particles that carry on. A leg as long as the whole run bounds what they could gain, since it never
goes home and makes no checkpoint. The jet to time 8, on 32 shared cores, two runs each:

| Steps in a leg | Seconds | Processor seconds |
|---|---|---|
| 400 | 11.4, 9.2 | 179, 185 |
| 1,200 (the default at full length) | 11.4, 9.0 | 165, 163 |
| 6,400: never home | 9.8, 9.3 | 158, 150 |

So at most 6% of the processor time, and less than the noise in seconds. Rolling a member back was not built either: resending after a kill or a
pause in the jet repeated 0.2% and 0.5% of the steps, where a rollback must repeat at least one whole leg, 5%.
