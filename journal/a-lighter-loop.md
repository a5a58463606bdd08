# One loop serves 32 cores, and not 128

**The problem.** The manual told users to start a node for every 8 cores, since [the event loop had 6% of a node's processor time](a-step-on-busy-cores.md). The aim was one node for any machine: by a loop far below 1%, or by several loops in one process.
**It is met for 32 cores, and missed for 128.**

**The method.** A scratch build named each thread after what it was doing, so that `perf` could tell the loop from the tasks, though they share threads. All runs were on 32 threads of a Zen 3, whose host took a varying share of the time. Profiles are single runs.
A job needs two nodes, so the largest node was tried beside a very small one.

## What the first measurement showed

0.15.0 took 14.0 s for `slice --even` on two nodes of 16 threads, 15.8 on four of 8, and 15.4 on 31 and 1. So the limit of twelve threads was too gloomy: the loop had 3 to 4%, and not 6.
But its profile was flat. Copies had a tenth, the system a quarter, and no function of ours over 3%. It runs on caches that a task has just emptied.

## What was kept

`slice --hours 48` on two nodes of 16, in processor seconds. The whole job takes about 110.

| Change | The loop | Elsewhere |
|---|---|---|
| 0.15.0 | 3.8 | Workers 77.9; the tasks that serve them 9.3 |
| Five small ones, below (f613beb2) | 2.6 | Workers 76.6, and their tasks 9.2 |
| And tasks of 8 ms for 2, where each thread has four such to come (5fc65320) | 2.1 | Threads wait more for the other node, and the job takes as long |

The five were not timed apart, but each shows in its own functions. These are per cent of the loop's time before.

| | Before | After |
|---|---|---|
| A frame takes large letters from where they lie. Tasks bundle their results, and give departures buffers of their own. Homes keep letters from 4 KiB, and copy only smaller ones: all copies | 11 | 2 |
| Tasks free the buffers that they have read | About 2 | Not seen |
| A busy node looks through its shards at most once a millisecond, if it found nothing | 7 | 4 |
| An alarm for no time is posted, and sets no timer. With fewer wakings, the system | 26 | 17 |
| A worker gets its particles lined up, so it boards them, and the node inspects and routes them, in consecutive bytes | Not on the loop | About 1% of the job, which is within the noise |

With the reuse of wind's memory (6043eb1b), which came at the same time, the loops of 28 and 4 threads now take 2.3% of `--even` and 1.9% of the plume. That is 1.6 and 1.1 ns a step.

| `slice --even`, in turn, seconds | | | |
|---|---|---|---|
| Four nodes of 8 | 12.2 | 14.9 | 13.8 |
| Two of 16 | 12.9 | 15.0 | 16.1 |
| 30 and 2 | 11.0 | 14.1 | **24.7** |
| Seconds that the host took from the first two | 24, 19 | 79, 57 | 59, 83 |

Three quieter pairs, of which two ran 48 hours, put two nodes within 2 to 3% of four. **The 24.7 s came while the host took over a fifth of the machine.** A loop that loses its core holds up all its threads, so a large node suffers more from that.

## Why not several loops

They would hold for any size, and the protocols already allow several nodes on a host. But each loop needs a port and a folder, and `drain`, `forget`, `move`, back-ups and the count of nodes would all have to take them for one.
A lone machine would call two copies on one disk durable, where it now waits for a second node. Loops without disks would avoid that, but are a new kind of member, which the simulator does not know.
Each of those can lose data if it is wrong, and on 32 cores none would gain anything. So neither was begun.

By arithmetic one loop now serves 600 to 900 million steps a second: 43 to 53 threads of the main job, or 128 of a physics three times as dear. A link of 10 Gbit/s carries 650 million, and a disk of 500 MB/s 540.
So the target's machine of 128 cores would meet its link first. One with faster links needs a node for every 32 cores. The Slurm script still starts one for every 8, since its folders are named by that count.

**What stands in the way:** a quarter to two fifths of what is left is wind, which passes a dozen maps and hashes for each slab. Larger slabs would shrink all of those at once. The rest goes by the visit and by the shard.

## What failed

| Tried, in scratch builds | Outcome |
|---|---|
| Records wait 120 ms for company, and not 32, in batches twice as large | Sorting, posting and the loop fell from 7.6 s to 7.0, and unchanged code by a fiftieth |
| jemalloc with 16 arenas, and thread caches up to 64 KiB | 109 s for 113, with the workers down as much |
| jemalloc with huge pages | 116 s for 113; `spray` 33 for 21 |
| Workers that are not held to their thread's core, or only to be woken | 5.5 to 6.1 s, for 5.5 and 5.6 |
| Readers as `SCHED_BATCH`, so that they do not displace the loop that woke them | The loop was busy for 3.2 s, and not 2.7 |

## Other kinds of job are not twice as fast as 0.13.0

| Three runs in turn, on four nodes of 8 | 0.13.0, processor s | Now | What stands in the way |
|---|---|---|---|
| `spray` | 22, 23, 24 | 22, 20, 22 | It lasts 1.3 s, of which half a second is its start and end. A quarter is the system, mostly first touches of 2 GB, since every shard is seeded at once |
| `every-step` | 23, 24, 26 | 20, 20, 24 | It lasts 1.2 s, and the one disk needs 0.9 for its 2.2 GB |

Python's `co2` spends 70% of its time in RK4, which was 45% of 0.13.0's and has not changed. So it could gain at most 2.2 times. `droplets.cpp` spends 28% there, and over half in its own code, which is in vectors already.
The main job's workers spend 56% in RK4, 8% in Philox and a quarter in the user's loop. Outside those and the reading of wind, no function has 2% of the job.
