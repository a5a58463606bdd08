# Count results, not messages

*Going home after each leg, and rolling back, were removed in 0.4.0: see [one-rule-for-lost-work](one-rule-for-lost-work.md). The account of results remains.*

**Problem.** Each particle must yield exactly one trajectory through crashes, pauses and partitions, and we must know when the job is over
without a barrier.

**Options.** These were weighed on the literature (`journal/research/literature.md`, parts 3 and 4), and only the last was built.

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
with backoff stands behind that. After three tries the home steps the particle itself. When a node is known to have failed, [it does not wait for that](recovering-from-a-failure.md).

**A trap.** A result at the step where two legs meet can belong to either: a particle may stop at the end of one, or meet a fill value at the
start of the next. The first version decided from the home's own state. A stale result from an earlier home could then have been put in
the wrong leg. Particles now carry the parity of their leg, and `home_test.cpp` keeps the case.

**What going home costs.** We later built particles that carry on (0bf8fbb, with `tuning.carry_on=1`; removed in fa20168). At the end of a leg only a copy goes home.
The home keeps results that come before their leg is open. A particle that has been resent goes home after every leg from then on. The digests were the same.

| Seconds: median (range) | Runs | Going home | Carrying on | Messages, carrying on |
|---|---|---|---|---|
| Jet to time 7.5, 32 nodes, quiet machine | 6 | 4.76 (4.42-5.32) | 4.72 (4.36-5.03) | -17% |
| Vortices to time 6, the same | 6 | 4.34 (4.19-4.90) | 4.46 (4.14-4.67) | -11% |
| Jet to time 13.5, the same, with smaller bricks | 3 | 11.1 (10.5-11.3) | 10.7 (10.7-11.8) | |
| That, with a kill | 3 | 12.0 (12.0-12.4) | 11.6 (11.4-14.2) | |
| Jet to time 7 in 7 legs, 256 nodes, shared machine | 3 | 6.3 (5.5-7.9) | 4.5 (4.3-4.8) | -48% |
| The whole jet in 6 legs, the same | 2 | 18.5, 19.4 | 20.0, 19.6 | -8% |

The first two rows pool two commits, each run both ways. Carrying on wins only where many nodes have few particles and short legs, since going home then puts a frame on every link.
The planner already gives such jobs few legs, so in a whole job the gain is gone. We kept going home, for the three reasons above. A short job on very many nodes pays about 2 s for that.

Rolling a member back was built too, and [it won where legs are short](recovering-from-a-failure.md).
