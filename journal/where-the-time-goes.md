# Where the main job's time goes

**The question,** written before the run. On 240 small machines, threads stepped for a third to a half of the time. What do they wait for when a true member has its own 102 machines of 8 cores, and how far is that from the hardware's limit?
One machine cannot tell, since it lends an idle node's core to a busy one.

**The method.** `bench/member/run PROGRAM member --hours 720 --timeline FILE`: one of the target's forty members, for all its thirty days, with its share of the target's machines. The target's 4,096 cannot be rented.
The machines are AMD EPYC with AVX-512, on shared hosts. Their links are tunnels that use their cores, and each has its own archive. Nodes had 4 GiB each for wind and particles. Four trajectories were checked.
A node counts what its threads do. One with no task is counted as waiting for whatever holds back the node's oldest particles. `status` was sampled every 0.4 s, and `/proc` every second.

## The first table: 4e68ba5a, which steps as 0.15.0 does

**It took 190 s. The limit is 40.** That is one run, on a cluster that had run seven shorter jobs.

| What bounds it | Counted from | Seconds |
|---|---|---|
| **Processor** | 720 billion steps on 816 cores, at the 45 ns that the workers used for one | **40** |
| Link | Each stored byte crosses twice: 6.8 GB a machine, at the median's 230 MB/s | 30 |
| Disk | 6.8 GB a machine, at the median's 1.6 GB/s | 4 |

| Seconds from the start of `submit`, which took 0.6 | Half of the machines | 90% | The last |
|---|---|---|---|
| First step | 1.9 | 2.5 | 5.2 |
| Half of its steps | 97 | 111 | 140 |
| All its wind read | 187.7 | 187.7 | 188.2 |
| All its steps | 188.2 | 188.6 | 188.6 |
| All stored | 189.6 | 189.6 | 190.2 |

A request for wind took 23 ms, and the slowest 1% over 370 ms, on the median machine. On the worst those were over 880.

| Percent of the stepping threads' time, until 90% had ended | Mean | 90% of machines are below | Most |
|---|---|---|---|
| Stepping | 42 | 44 | 66 |
| Sorting and sealing results | 7 | 10 | 18 |
| **Waiting for nodes that are behind** | **34** | 38 | 45 |
| **Waiting for wind** | **17** | 21 | 25 |
| Waiting for storage, for the network, or with no particles | 0.3 | 0.4 | 0.5 |

Of a mean machine's 1,520 core-seconds, the workers used 315, the node 278, the tunnel and the machine's own agent 128, and the archive 11. The host took 231, and 556 were idle. Its disk was busy for 12 s, and it sent 15 GB.

**Why the last were last.** There is no tail, since the bound on the lead makes all end together. The slow machines show as waits instead. The five that waited least needed 130 to 330 ns for a step, where the median needed 77. Their hosts took two fifths of their time, and at moments two thirds.
Which machines those are changes within tens of seconds. Nothing failed.

So machines mostly waited, and we [changed how they coordinate](starved-machines.md).

## The second table

**The questions,** written before the run. Where does the time go now? How does that compare with 0.13.0 on the same machines? And does it hold for two members on 255 machines, which have all the 2,048 cores that can be rented?

The new machines were of the same kind. These ran in this order, each after a job of one day.

| `member --hours 720` on 102 machines, one run each | Seconds | Steps repeated |
|---|---|---|
| d41015f1, which moved a starved home's shards once it was two legs behind | 172 | 0.5% |
| 0.13.0 | 240 | 0.1% |
| **ec556da2**, which waits for twelve | **152** | None to speak of |

**That is 1.6 times 0.13.0's speed, and four times the limit.** The limit is now 37 s, since the workers used 41 ns a step. The aims were 55 s and twice 0.13.0. On quieter hosts 0.11.0 once took 92 s, so figures from different clusters say little.

The last column is two members for five days on 255 machines, which took 22.2 s for a limit of 4.8. Thirty days did not fit in what we could still rent.

| Seconds: half of the machines, 90%, the last | Thirty days on 102 | Five days on 255 |
|---|---|---|
| `submit` returns | 0.4 | 1.2 |
| First step. Starved machines begin late or never | 0.9, 1.4, 18 | 3.0, 3.0, never |
| Half of its steps | 61, 71, 125 | 9.6, 12.5, never |
| All its steps | 145.7, 146.6, 147.0 | 19.3, 19.8, not known |
| All stored | 150.9, 151.4, 152.4 | 20.3, 21.7, 22.4 |
| A request for wind, ms: the median machine's typical one and slowest 1% | 20, 740 | Not fetched |

| Percent of threads' time, until 90% had ended: mean, and median machine | Thirty days on 102 | Five days on 255 |
|---|---|---|
| Stepping | 49, 56 | 47, 52 |
| Sorting and sealing results | 7, 8 | 8, 8 |
| Waiting for wind | 15, 16 | 14, 14 |
| Waiting for nodes that are behind | 12, 12 | 10, 11 |
| With no particles, mostly on machines that are called starved | 16, 0 | 22, 10 |
| Waiting for storage or the network | 0 | 0 |

Of a mean machine's 1,220 core-seconds in the thirty days, the workers used 293, the node 237, the tunnel and the agent 101, and the archive 10. The host took 137, and 439 were idle. Its disk was busy for 9 s, and it sent 14 GB.

**Why the last were last.** The last tenth took fewer steps than the mean, and needed 90 ns for one where the median needed 72, so they are slower machines. After them came 4 s in which stragglers waited for one machine's wind.

## The third table: 0.18.0

[The changes, and the questions](nobody-waits-for-one.md), have a page of their own. These 102 machines were of the same kind, but their hosts were quiet: they took 30 core-seconds from a machine, for 137. The client had no clang.
The program was a81b3749, with two switches left at their shipped values. Each run's four sampled trajectories were right, and no step was repeated.

| `member --hours 720`, in turn | Seconds | The workers' ns a step | The limit |
|---|---|---|---|
| 0.16.0 | 98.0, 99.7, 103.7 | 55 | 48 s |
| 0.18.0 | 90.1, 92.7, 96.5 | 45 | 40 s |

**That is 1.08 times as fast, and misses the 1.3 that had to be shown.** It is 2.3 times the limit, which is again the workers' time on all cores. The aim was twice. The rest of this section is the run of 92.7 s.

| Seconds | Half of the machines | 90% | The last |
|---|---|---|---|
| First step | 1.0 | 1.5 | 2.8 |
| Half of its steps | 44.4 | 47.3 | 61.0 |
| All its wind read | 91.4 | 91.8 | 91.8 |
| All its steps | 91.8 | 91.8 | 92.2 |
| All stored | 92.2 | 92.7 | 92.7 |

On one ordinary machine a request for wind took 16 ms, and the slowest 1% over 110.

| Percent of threads' time, until 90% had ended | Mean | Median machine | Most | 0.16.0's mean, in the run before |
|---|---|---|---|---|
| Stepping | 83.1 | 83.4 | 90.4 | 87.3 |
| Sorting and sealing results | 8.4 | 8.2 | 22.1 | 8.1 |
| Waiting for nodes that are behind | 5.5 | 5.4 | 9.4 | 0.8 |
| Waiting for wind | 2.7 | 2.1 | 37.8 | 2.1 |
| With no particles | 0.3 | 0.3 | 0.5 | 1.8 |
| Waiting for storage or the network | 0 | 0 | 0 | 0 |

Of a mean machine's 742 core-seconds, the workers used 321, the node 175, the tunnel 43 and the archive 10. The host took 31, and about 90 were idle. The rest is the kernel's own threads, which serve the tunnel. It sent 13 GB, and stored 6.8.
**No machine was last by much,** since the bound on the lead makes all end together. The weakest took 61 s for half of its steps, and the others' waits for it stand in for a tail.

### What stands in the way now

1. **The processor is nearly full.** With no idle core at all the job would take about 80 s, which is twice the limit. So no change of coordination can give 1.3 on quiet hosts.
2. **The node's own work is flat.** In a profile of a whole machine it has 26%, and its largest function is `memmove` with 4. No other has 1.5. The tunnel has about 9%, and goes by the 1,354 GB that machines send, of which results need 692.
3. **Without clang, the user's loop is scalar.** It still has 12% of the machine, beside RK4's 19. In vectors it would have about 2.
4. **A weak owner of sparse tiles holds the others back.** They waited 3.6 to 6.0% for nodes, where 0.16.0 waited 0.8 to 2.7 and benched up to six machines. Sparse particles move only with their tiles, and a tile's move reads a whole lead of snapshots again.

## What stood in the way of 0.16.0

1. **Processor time beside the steps.** The node and the tunnel use more than the workers do. With no waiting at all and nothing stolen, these 640 core-seconds would take 80 s. So 55 s needs less work for each record and byte, and not only better balance.
2. **One event loop.** The mean loop is 46% busy, so a machine of half the speed is full. At nearly every moment some loop was over 80% busy, and the job's pace swung between 1 and 8 billion steps a second with it.
3. **A sixth of the machines step nothing,** and some other machine is then the slowest. [Calling them starved](starved-machines.md) is a coarse cure. A second reader for a late owner's wind, asked after tens of milliseconds, would be a finer one.
4. **Hops.** There were 91 cuts, and a particle hopped 115 times, a third of those by cuts. Machines sent 1,470 GB, where the results need 690.

## On one machine

0.16.0 is hardly faster than 0.15.0 on 32 cores. Three runs in turn, shortly before the last changes, gave these seconds. The host took time from the second run of 0.15.0.

| | 0.15.0 | 0.16.0 |
|---|---|---|
| `slice` | 11.7, 8.7, 8.8 | 10.0, 8.9, 8.6 |
| `slice --even` | 14.1, 11.2, 11.6 | 10.6, 11.2, 11.2 |
| The unequal ensemble on 16 nodes | 17.1, 22.3, 12.8 | 14.1, 12.5, 12.1 |

0.15.0 beside 0.13.0 had these figures.

| Seconds | 0.13.0 | 0.15.0 | Gain by medians (aim) | Processor seconds |
|---|---|---|---|---|
| `slice` | 17.3, 14.2, 12.8 | 12.4, 10.1, 8.9 | 1.41 (2.2) | 405 to 280 |
| `slice --even` | 20.0, 17.6, 14.8 | 14.3, 12.6, 11.3 | 1.39 (2.2) | 463 to 326 |
| That, with `--nodes 2 --threads 16` | 19.9, 17.4, 16.6 | 14.7, 12.6, 13.3 | 1.31 (2.2) | 447 to 320 |
| `slice --members 8 --unequal --hours 48 --nodes 16 --threads 2` | 20.5, 21.1, 22.0 | 16.2, 14.6, 14.7 | 1.44 (2.2) | 557 to 395 |
