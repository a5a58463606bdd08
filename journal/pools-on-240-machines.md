# Closed pools on 240 machines

**The questions,** written before the run. One machine lends an idle node's core to a busy one, and the simulator is a fifth too hopeful, so neither can answer them.

1. With closed pools, are 40 members on 240 machines as efficient as 4 on 24?
2. What do a paused machine, a lost coordinator and a lost rack cost after the roll call?
3. Does one true member on all of them wait for its hottest owner? Deputies gained nothing in the simulator.

**The method.** Rented AMD EPYC machines of 2 cores, in nine zones and a rack of 24. Their speeds differ by up to twice, and their links are tunnels that use the cores. Each had its own archive, and 2 GiB each for wind and particles.
The program was 63699ca1, with clang on the client. `member/run` checked four trajectories of every job, and all were right. Each cluster first ran a job of six hours. These are all the other runs, which took 109 core-hours.

## What it showed

| Seconds from `submit`'s return | 4 members on 24 | 0.13.0 on the same 24 | 40 on 240 | Ratio | Aim |
|---|---|---|---|---|---|
| The plume, 72 hours | 22.6, 19.2 | 27.5 | 26.5, 22.1 | **1.16** by the means | 1.1 |
| Even, 24 hours | 13.2 | 13.7 | 13.5 | 1.02 | 1.3 |
| Unequal, 48 hours | 9.6 | 10.1 | 11.9 | 1.23 | 1.3 |

0.13.0 did not run on the 240. On other such machines its ratios were 1.2, 1.7 and 1.8. Each cluster's first plume was a fifth slower than its second, and we do not know why. `submit` of forty members took 3.1 to 5.0 s.

| The plume on 240, struck half way | Seconds | More than 22.1 | Aim | Steps repeated | Read, GB (81 without) |
|---|---|---|---|---|---|
| One machine pauses for 30 s | 22.5 | 0.4 | 2 | 0.2% | 80 |
| The coordinator loses power | 25.5 | **3.4** | 2 | Not counted | 80 |
| The rack falls silent for good | 26.4 | 4.3 | 6 | 3.1% | 83 |

Those are single runs, and the two healthy ones differ by 4.4 s. No healthy job repeated a step, called a node slow, or was cut "since the nodes have changed". Each pool was still cut about eight times, and a particle hopped 5.2 to 5.7 times, for 9 to 11.

One true `member --hours 48` took 33.3 s. That is **0.31 to 0.37** of the forty small members' steps a second, for an aim of 0.65. It had 10 cuts and 669 million hops, where 0.13.0 had 39 and 1,516 million.

## What to do next

- **A faster step now buys little on such machines.** On the 24, threads stepped for 22 s where 0.13.0's did for 37, but the plume gained only 1.2 to 1.4 times, and the even and unequal jobs about a twentieth. Threads step for a third to a half of the time.
  Each node sends 0.3 to 0.7 GB, and the busiest loop works for half of the job. Look at bytes and waits before nanoseconds.
- In the true member the busiest loop worked for 23 s of 33, and the mean for 11. That fits a hot owner, but does not prove it. [Deputies](deputies.md) were not run here.
- The roll call closed 3 s after each absence, since it waits for the whole job's slowest node three times. It should be one pool's.
- The old rule still released particles 41 to 156 times after each fault, beside the roll call's 30 to 292. So recovery is not yet one wave.
- A new coordinator cuts every pool anew.
