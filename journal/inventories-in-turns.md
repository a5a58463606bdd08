# Shards take turns at telling that they have grown

**The aim.** On the target's 4,096 nodes the coordinator stays under half a core. **In the simulator it takes 0.27 at the pace of a repeat, and 0.35 in its worst second.** Turns alone gave 0.68 and 1.3.

**Wrong guess.** We expected surveys and cuts to be the cost. Before any leg was stored they took 0.21 of a core, though simulated nodes had few bricks to report.
The cost is inventories. The target has 189,520 shards, each with two holders, and a repeat would store a leg of each every second or two.
At that pace a tenth of the cluster already took 0.15 to 0.22 of a core.

**The choice.** A shard that has only grown tells of it in its turn, so that some 32,768 do in a beat. The older claim is still true, so no rule for done changes. Any other change, and a last leg, is told at once.
Turns go by the coordinator's clock, or holders would differ and seem to lack a second copy. The grace before a repair is longer by the same beats.
Turns by the number of the leg would need no clock, but prefixes would then advance only every minute or two in a job that waits for its files.

| Simulated: 4,096 nodes, about a leg a second | Reports, MB/s | Cores |
|---|---|---|
| Idle | 0.8 | 0.003 |
| First legs, which are told at once | 30 | 1.3 |
| The next two seconds | 13 | 0.68 |

These are the coordinator's callbacks, timed on a busy machine, with caches that 4,095 other nodes had emptied. Sockets and TLS are left out. Six simulated seconds took 14 minutes and 13 GB.
No run of that size was made without turns, or at the pace of a first job. With turns forced on jobs of over three shards, 330 seeds passed; no lasting test has so many shards with several legs.

```
tidewright-sim scale tests/sim/scale/target.toml --nodes 4096 --threads 1 --particle-memory-mib 4096 --field-memory-mib 64 \
  --set tuning.teams=40 --set tuning.leg_steps=20 --set tuning.shard_size=10553 --step-weight 20 --cell-weight 24 --particle-weight 10000 \
  --step-ns 2 --particle-ns 2 --visit-us 1 --frame-us 2 --byte-ns 0.1 --inflate-byte-ns 0.1 --stored-byte-ns 0 \
  --file-mb-s 1000000 --disk-mb-s 5000 --rest-us 100000 --report-s 2
```

## Reading them cheaply

A profile of the coordinator's callbacks alone, on 1,024 nodes, put nearly a quarter in the heap, nearly a quarter in walks over all nodes after each bundle of reports, and a twentieth in the sets of each node's shards.

- A delta is two flat lists, and a shard's cover is worked out in place. A shard that has grown costs no allocation, where it cost about eight.
- A node's set of shards is touched only when it gains or loses one.
- From some 450 nodes on, those walks are made at most four times in the gap between hurried pulses. Troubled nodes have a list.
- First legs take turns too.

| The same command, with `--report-s 1` | Reports, MB/s | Cores |
|---|---|---|
| The first four seconds | 3.4 | 0.10 |
| The fifth, with the first legs | 17 | 0.17 |
| The sixth | 15 | 0.35 |
| The seventh and eighth | 11 | 0.27 |

That is one run of eight simulated seconds, and the changes were not timed apart. It is still without sockets and TLS, which would add about 0.02 by arithmetic. The longest callback took 120 ms.

**Leads.** The job's end was not reached, and last legs are all told at once. Members are still surveyed together, and each node lists only 16 bricks at this size.

## Finer rules, as of 0.11.0

Of a job with over 32,768 shards, the coordinator hears of new legs up to eight heartbeats late, and a lost home repeats as much more. Losses and last legs are told at once.
