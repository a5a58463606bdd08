# No node waits for one late node

**The problem.** A true member took [four times its limit](where-the-time-goes.md#the-second-table) on 102 machines, a third of whose cores were idle. A review proposed a second reader for late wind, a lead that follows memory, less work in place of none for slow machines, and workers that yield.
**All four were built. They gain little on quiet hosts, and the required 1.3 was missed:** [the third table](where-the-time-goes.md#the-third-table-0180) has 1.08, most of it from a fifth change.

The trials are fd70b06e and e1ebbbcf, where words in a job's name switch the changes, and nodes log twice a second what their threads wait for. Machines had 8 cores, and no clang.
Each question below was written before its cluster was rented. Hosts differ from hour to hour, so compare only within a table. All six clusters cost 437 core-hours, and every sampled trajectory was right.

## 1. On thirteen machines, what do threads wait for?

For nothing: they were busy for 98% of `eighth --hours 240`, which took 23.4 s in 0.16.0 and 23.5 in 0.17.0. A profile showed **the user's own loop at 32% of the machine,** against RK4's 19.
Without clang, `Field::moved()` made two calls, and each worked out the same series. g++'s wide forms now have the arc in line, as clang's had (35e15495).

| | Before | After |
|---|---|---|
| The user's loop over RK4, in `co2-dense` on one core | 1.86, 2.01 | 1.23, 1.14 |
| The workers' core-seconds in thirty days on 102 machines | 386, 385, 396 | 319, 321, 327 |

**This gains nothing where clang compiles the step.** Converting `uniform()`'s word directly saved ten instructions and no time, since the loop waits on its own chain. It was not kept.

## 2. What do they wait for on 102, and what is the tail on 1,027 nodes?

`member --hours 400` took 57.6 s. Threads waited 7% for wind and 4% for nodes, and 8% had no particles. The waits came in spells, and each spell began with a verdict of starvation.
The benched machine's tiles went to a few heirs. Those read 24 snapshots of them again, at three times the mean rate. Their loops filled, and so they were benched in turn, eight machines in eleven seconds. Some had lost little to their hosts.

| `member --hours 100`, one run each | Seconds | Waiting for wind; for nodes, % | A request for wind, ms |
|---|---|---|---|
| The first 100 hours of the run above | About 14 | Up to 18; up to 14 | 26 to 63 |
| Workers at `nice` 19 | 12.7 | 2.5; 2.0 | 18 to 28 |
| And nobody is benched, with twice the memory for a lead | 12.0 | 1.8; 0 | |
| And letters and requests wait two to four times as long | 13.1 | 3.2; 4.2 | |

**The tail of forty members on 1,027 nodes was the coordinator's pool.** All other pools ended after 17 s, and that one after 27. The coordinator's own loop made its alarms late, so `Restraint` took the machine for crowded, and rested it between tasks.
It stepped one window a second, while it held 70,000 particles and its pool's readers held all other askers back. A client that asks for `status` often makes that worse, as the timeline does.
The coordinator of over 128 nodes is now no home and has no share in a cut. That costs under 1% of the cluster.

## 3. What does each change gain by itself?

These are single runs on thirteen machines. `bench/member/thief.cpp` takes 60% of two machines at a time, and moves on every 9 s.

| Seconds | `--even --hours 72` | With the thief: `--hours 200` | `--even --hours 120` |
|---|---|---|---|
| As 0.17.0, with the arc in line | 12.5 | 22.8 | 41.3 |
| Workers at `nice` 5; 19 | 10.4; 10.2 | | |
| At 5, with the earned lead. Benched below 0.4, and never for a full loop | 10.6 | 25.8 | 38.8 |
| And a second reader | 10.2 | 27.8 | 39.9 |
| Never benched as starved, without a second reader; with one | | 23.2; 27.5 | **25.2**; 29.8 |
| Without one, and tiles move at 0.8 of a share, for 1.2 | | 21.4 | |

Without the thief, the plume took 11.1 to 12.1 s at any `nice`. Tasks twice as long, a quarter of the cuts, three windows of read-ahead and a ninth thread each changed under 4%, which is within the noise.
`bench/member/rig` could not tell any two settings apart on our loaded machine.

## 4. Do the second reader and earlier moves gain on 102?

| `member`, in turn | `--hours 160` | GB read | `--hours 720` |
|---|---|---|---|
| Neither | 19.8, 20.1 | 113 | |
| A second reader | 19.2, 19.0 | 116 | 90.1, 92.7, 96.5 |
| Tiles move at 0.8; in the last column with a second reader | 19.4, 19.2 | 113 | 101.9 |

So the second reader stays, for 4%. Earlier moves lost in the long job, probably since they used up the budget for moves before the plume had spread.

## 5. How does it compare with 0.16.0?

| Seconds, in turn | 0.16.0 | 0.18.0 | Gain by medians (required) |
|---|---|---|---|
| 102 machines: `member --hours 720` | 98.0, 99.7, 103.7 | 90.1, 92.7, 96.5 | **1.08** (1.3) |
| 13 machines: `eighth` | 13.3, 12.3, 12.3 | 12.1, 11.0, 11.1 | **1.11** (1.2) |
| `--even`, where threads of both versions waited up to half of the time | 23.1, 18.7, 31.3 | 27.6, 29.7, 25.1 | **0.84** (1.2) |
| `--even` on 13 others, with the trial's build at the shipped settings | 19.0, 19.0, 20.6 | 17.6, 16.8, 16.8 | **1.13** (1.2) |
| `eighth` with the thief | 21.7, 17.7, 17.5 | 14.2, 18.7, 16.0 | 1.11 |
| `--even --hours 72` with the thief | 43.5, 32.9 | 19.7, 29.9 | 1.5 |
| 1,027 nodes: `slice --members 40 --hours 48` | 26.3, 19.3, 18.4 | 18.0, 17.4, 23.0 | 1.07 |
| From 90% of its steps to done | 9.6, 3.4, 3.0 | 3.0, 3.2, 8.7 | **1.06** (2) |

Every required gain in this table was missed. The fourth row's cluster was rented to find which change had lost in the third. None did there: without the earned lead it took 16.9, 19.1 and 17.8 s, and without the second reader 18.6, 16.6 and 19.2. So the third row is not explained.

A tail of 3 s is the floor of the last row: a tenth of the steps takes 1.3 s, and the last leg must then be stored. The old 9.6 s came with the coordinator at work, though we did not trace that run. The new 8.7 s had another cause, [particles that were lost with no fault](bugs/bug-stray-tail-particles-are-lost-with-no-fault.md).

## 6. On one quiet machine of 32 cores

Here clang compiles the step, so the arc gains nothing. The programs were 0.16.0 and a81b3749, in turn. The host took time from 0.16.0's first round.

| Seconds | 0.16.0 | 0.18.0 | Gain by medians (required) | Processor seconds, medians |
|---|---|---|---|---|
| `bench/member/run PROGRAM slice` | 10.6, 8.0, 8.1 | 9.5, 9.2, 9.2 | **0.88** (1) | 226 to 247 |
| `--even` | 11.7, 10.5, 10.4 | 11.0, 10.9, 11.3 | **0.95** (1) | 285 to 292 |
| `--members 8 --unequal --hours 48 --nodes 16 --threads 2` | 15.7, 12.6, 12.6 | 14.6, 13.6, 14.5 | **0.87** (1) | 345 to 370 |
| `bench/brief/run PROGRAM` | 30.0, 29.2, 29.4 | 13.0, 13.3, 12.9 | 2.26 (1.5) | 320 to 127 |
| `--hours 72 --nodes 8 --threads 4 --fault pause` | 6.4, 6.6, 6.4 | 6.6, 6.7, 6.8 | **0.95** (1) | 155 to 160 |
| `--hours 72 --nodes 16 --threads 2 --zones 4 --fault kill` | 8.0, 7.0, 7.7 | 7.4, 7.1, 7.2 | 1.06 (1) | 175 to 169 |

Bytes read were alike. The pause repeated 105, 0 and 122 million steps before, and 134, 125 and 125 now. The lost zone repeated none before, and 0, 154 and 159 million now.
In a second benchmark, of 1e70ca73, `bench/run jet --set time.end=8 --nodes 1000 --field-memory 8MiB` took 38.6, 40.6 and 27.0 s before, and 22.8, 22.2 and 21.9 now. The bare loop was not run.
**The vortices and churn were not compared.** The vortices gave no result within our limit of 100 s in either version, and that machine lacked `nft`.

**So the main job is slower on one machine,** by more than the 4% that [0.17.0 recorded](overload.md#what-it-cost). On another machine of 32 cores, stepping ended at about the same time in both versions, and storing then took 0.3 to 1.3 s more, for 0.2.

| `slice` there, in turn | Seconds |
|---|---|
| 0.16.0 | 5.6, 5.7, 5.9, 5.5; later 5.4, 5.2, 5.5 |
| 0.18.0 | 6.5, 6.3, 6.8, 5.8; later 6.4, 5.9, 5.4 |
| With workers at their node's `nice` | 6.8, 6.3, 7.0, 6.0 |
| Reading back one block of each batch, which checks nothing | Later 5.6, 5.5, 5.4 |

So most of it is the reading back of every chunk, which 0.17.0 added, and which stays since it guards data. All local nodes share one disk, which must now move twice the bytes, and each node has one read of 4 MiB under way at a time. Several at once were not tried.

## What was chosen, and its costs

- **Workers run at 5 more `nice` than their node.** 19 gained no more, and would starve them beside other programs. At 5 they get a quarter of a core that they share with one.
- **A late request is sent to a second reader too,** with the same tickets, so the first answer counts and nothing else changes. Late means four medians and 100 ms, and only if particles wait for it. It reads 2 to 3% more, within a budget of 3% of what the asker has loaded. When all are late the median rises, and it stops. With a disk cache it is off.
- **A job earns its lead.** The wind that a node may keep for a lead of 24 grows by an eighth of what it has loaded, until three quarters of the bricks' memory. A long job therefore touches more of its `--field-memory`. No test reaches that size.
- **A machine is benched only below a third of the median's efficiency, and never for a full loop.** Cuts give the others less, as they always could. In thirty days nobody was benched, where 0.16.0 benched up to six, but threads waited more for nodes. So on quiet hosts this gained nothing, and may have lost 3%. It stays for the cascade, and for the even job under the thief.
- **A reader that only falls silent no longer counts towards the 3 s hold** for a file that crashes nodes. The later verdicts had moved `Starved.MachinesCarryOnIfAllTheOthersAreLost` onto that hold. The story is unchanged.

## Not built, or lost

- One ticket for the three winds, and fewer hops by cuts. Both would shorten the loop, which has 6% of the threads' time.
- [Legs of 24 records](brief-trajectories.md) lost under faults.
- **Wrong guess:** that idleness was still the largest part. It had come from that day's hosts, and on these 0.16.0 itself waited for only 5%.
