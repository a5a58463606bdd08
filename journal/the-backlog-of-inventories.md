# A new coordinator hears of stored jobs last

**The aims.** At 4,096 nodes with 40 members and 20 stored jobs, the coordinator stays under half a core, its loss costs under 8 s, and a new etcd gathers all nodes within 30 s. 16,384 nodes can start.

## How to see it

`scale` takes minutes for a simulated second at this size, and could never store 20 jobs. So `tidewright-sim-control` runs the real control and stores, but results exist only as entries of inventories: 188,400 shards a job, with three copies, and so 11 million entries.
Each callback's time on this machine is charged to its node. Without that the collapse below cannot happen, since the simulator's coordinator is infinitely fast.
The running job has 40 members and stores a leg of every shard each second. It reports no bricks, so cuts cost nothing; [an earlier run](inventories-in-turns.md) had those. Deeds lack their outcomes, and there is no TLS.
At 16,384 the nodes' views alone would take over 50 GB, so all but the coordinator are puppets, which only join and answer.

| One run each, on a crowded machine | 1,024, before | 1,024, with the backlog | 4,096, with the backlog | 4,096, final | Aim |
|---|---|---|---|---|---|
| The coordinator's cores, while the job runs | 0.08 | 0.11 | 0.16 | 0.17 | 0.5 |
| Its loss, until a successor leads, s | 2.4 | 2.4 | 6.7 | 2.9 | |
| Until its shards have homes, s in all | **27,** with three more elections | 3.8 | 12.0 | **6.4** | 8 |
| Then until stored jobs are done, s; cores | 0.2 | 4.0; 0.92 | 42; 0.90 | 79; 0.70 | |
| A new etcd has all nodes, s | **35.7** | 10.1 | **16.3** | | 30 |

The middle columns had rounds of 262,144 shards that began at once, and no early watch. The old code was not run at 4,096. A run of that size takes 15 minutes and 13 GB.
With `--nodes 16384 --puppets` all are in after 2.4 s, with one election. The longest callback took 1.2 s, and the idle coordinator 0.13 cores. That needed no change.

## The loss

**The cause.** Every node sent a new coordinator 1,024 shards at once, and again with each report until they were acknowledged. That is 100 MB a round from 1,024 nodes.
The coordinator fell behind, was replaced, and its successor met the same. Meanwhile no survey could pass, since no node's inventory was whole.

| Option | Verdict |
|---|---|
| A done job as one line for each node | The coordinator needs each shard to locate and repair it, so it would need a second protocol to fetch them. Not built. |
| Two feeds for each node | A shard's news could overtake itself when its job ends. |
| **Shards of ended jobs wait in a backlog, and 131,072 go in a round, for the whole cluster** | One flag on the wire. A node with a backlog counts as checking its disk, a state that every rule already knows. |

Only a shard of which this coordinator has heard nothing may wait, and one that changes is told at once. So no stale claim can stand.
A successor gets the backlog once it has heard all nodes, unless one round would carry it. So a small cluster behaves as before, and the simulator's seeds would never reach the new state.
We therefore also ran 240 seeds and 137 stories with a window of one shard. One story failed: at first every coordinator waited so, and after a restart results came only in 10 s. Now only a successor does.

**The price.** Stored jobs are `repairing`, and cannot be mended, until the backlog is through. [Readers ask the nodes](the-protocols-of-0.16.0-reviewed.md) meanwhile.

A done job's digest was also summed over all its shards after every bundle that touched one. That was 42% of a profile while spare copies were made. It is now a running total.

The first in line begins to watch the vigil after a beat and a quarter, and not two and a half. The vigil must still be stale for as long as before. Below 1,000 nodes nothing changes.

## A new etcd

**Wrong guess:** that summonses had solved it. They went only by way of nodes that had joined, 32 each, so it took several rounds.
And each round took 15 s, since the roster waits for a lull among newcomers, while running nodes find the new etcd by themselves at four a second.
Now a summoned node passes the summons on, and only growth by a sixteenth breaks a lull. The two were not timed apart.

## What stands in the way

- **The backlog takes 0.7 of a core for 79 s,** which is over the aim for that time. That is 5 µs an entry, with caches that 4,095 other nodes have emptied, and the running job's share. A smaller round would keep stored jobs unreadable for longer. Only a summary for each job would remove it.
- **A successor's first 3.5 s** are busy with the running job's 380,000 entries. Its longest callback took 0.7 s, which we did not trace.
- **A start of 16,384** has only twice the slack that it needs, and the nodes' own costs were not measured.
