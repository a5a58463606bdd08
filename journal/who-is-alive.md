# Deciding who is alive

**The problem.** A job of ten seconds may lose at most four to a killed or paused node, so the verdict must come
within about one. Yet 31 nodes may share a core, and at 1,000 nodes nobody may handle more than a few times √N
messages a second. etcd's leases were out: a paused leader revokes them wholesale (`journal/research/dependencies.md`).

**Options.**

- *Every node reports to the coordinator.* It would need 1,000 sockets, and the limit is 200. Not built.
- *Gossip, as in SWIM.* It spreads the load well. But inventories, orders and the frontier need a tree anyway, and gossip
  would be a second protocol beside it. Not built; this rests on reasoning only.
- *A two-level tree, with the coordinator as the only judge.* Chosen. One message each way carries everything.

A plain tree has two faults. We measured each by switching its cure off, on 32 simulated nodes:

| Fault | Healthy nodes declared absent | With the cure | The cure |
|---|---|---|---|
| The link from a gatherer to the coordinator is cut | 6 | 0 | A node that is not acknowledged tries another relay |
| All pause for 30 s, and the coordinator wakes 20 ms early | 31 | 0 | The judge counts only time that it was awake to see |

**On real processes**, once each, on a machine that was shared and overloaded. With 9 nodes a killed node was absent
after 0.03 to 0.09 s and a paused one after 1.1 s. One that was stopped 90% of the time was slow after 0.6 s.
1,000 nodes were up in 6.5 and 8.2 s, admitted in one batch, and idled on 0.69 and 0.75 cores. The busiest had 35 sockets.

**Slow nodes** are found by their own alarms, which ring late. The alarms are set at random intervals, since a steady one
could fall into step with a throttle. A node is compared with the seventh eighth of the others, not the median, so that
under skew the busy nodes are not all called slow. Both choices rest on reasoning only.

**Wrong guesses.**

- A new node's grace went on after it had been heard, so a node that paused just after joining was found late.
- We took two breaks within a second to mean a dead process. The network waits up to a second before it dials again, so
  long-standing witnesses fell silent. When 100 of 1,000 nodes and the coordinator were killed, 99 were found only by the
  timeout. The window is now 3 s; that run was not repeated. In the same run two healthy nodes were absent for a second.
- We took the first two nodes of a group for its gatherer and deputy. On real machines they share a host, and fail together. At 256 nodes, each of two lost machines had six or seven healthy
  neighbours called absent with it. And nodes behind a failed relay were given twice the silence, so the machine's own were found 1.3 s late.
  Now the deputy is on another host, and the extra time ends soon after others have found a way round. The same faults then drew no false verdict.
- We took an idle node's naps on a crowded machine for the cause of false "slow" verdicts, and no longer count them. Some remain: 3 and 6 in two runs of 1,000 nodes, all in the job's first 14 s.
- We moved a slow node's homes at once. An independent review slowed one node after another, 3 s each, and no leg of 8 s was ever stored: each move threw the leg away.
  Letting the old home race the new one until a leg was stored failed the review's test, on a loaded machine: there were 37 homes for 24 shards, and the job reached 7%.
  Now a home is left alone until it has been slow for as long as the job's legs have taken. The test passed once, when the machine was less loaded. The first case then stored 5 legs in 100 s, against 10 with no fault.
