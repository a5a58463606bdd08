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
