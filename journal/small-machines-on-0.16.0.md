# 0.16.0 on small machines

**The questions,** written before the runs. Only 34 core-hours could be rented, which rules out 240 machines.

1. [Starved machines and the long lead](starved-machines.md) were tuned on machines of 8 cores, with one member. Do they help or harm an ensemble on machines of 2? One machine cannot tell, since it has no starved hosts and no tunnels.
2. How does the release compare with 0.13.0 there, and what do a pause, a lost coordinator and a lost zone cost it?
3. Did the larger batches of results, and a loop that waits for several tasks, harm machines of 8 cores with the target's load? Thirteen of them can carry `eighth`.

**The method.** 24 rented AMD EPYC machines of 2 cores, as in [the run on 240](pools-on-240-machines.md), with `slice --members 4`. Their speeds differ, and their links are tunnels that use the cores. Four trajectories of each job were checked.

## The first question

The program was 8f556522, with rules switched by words in the job's name, as in 9a360962. The columns ran in turn, twice, after a job of six hours.

| Seconds from `submit` to done | As released | No machine is called starved | That, with a lead of 4 | Fixed owners, as with a disk cache |
|---|---|---|---|---|
| The plume, 72 hours | 18.8, 16.9 | 17.0, 17.8 | 16.7, 17.0 | |
| Even, 24 hours | 11.2, 10.4 | 10.5, 11.5 | | 11.8, 12.4 |

**Neither rule helps or harms here.** Up to three machines were called starved at once. In the plume, threads had a task for nine tenths of the time, and waited for wind or other nodes for a twentieth. So these machines are bound by their processors, which the tunnel and the host share.

Fixed owners cost the even job 12%. It hops 10.5 million times for 6.5, and sends 12 GB for 9. We left that, since [each cure](closed-pools.md#not-done-dealing-tiles-under-a-disk-cache) costs a later job more.

## The second question

Another 24 machines, some without AVX-512. 0.13.0 and 2157c315 ran in turn, twice, each time after a restart and a job of six hours. [The manual](../docs/performance.md#on-many-machines) has the times.
The plume gains 1.4 times, and the even and unequal jobs next to nothing. They are short, and threads wait for wind for a sixth of them.

| The plume, with nodes stopped for 20 s after 9 s. One run each | Seconds | More than 19.3 | Steps repeated |
|---|---|---|---|
| One machine | 19.9 | 0.6 | 1.1% |
| The coordinator | 20.2 | 0.9 | Not counted |
| A zone of three | 22.3 | 3.0 | 3.1% |
| None, just after that | 22.8 | 3.5 | None |

**The last row showed a bug.** All five nodes that woke were at once called starved, and stepped nothing for 16 to 28 s. The tasks that spanned a pause had had a processor for a thousandth of their time.
A task now counts for at most ten times its processor time, and a tenth of a second. The node that woke in the runs below was not called slow.

## The third question

13 machines of 8 cores with AVX-512, and 4 GiB each for wind and particles. The programs ran in turn.

| `eighth`, seconds | | The mean loop was busy for |
|---|---|---|
| 0.13.0 | 16.7, 18.2, 16.0 | 6.1, 6.3, 5.8 |
| 8f556522, before those changes | 14.2, 11.9 | 5.2, 4.6 |
| 965afacd | 10.7, **22.1**, 11.6 | 3.9, 4.6, 4.1 |
| That, and a node stops for 14 s | 13.4 | 5.1 |

We saw no harm, but the noise is larger than any gain. In the run of 22 s, nine tenths of the machines had stepped all after 12.7 s. Then second copies were slow in coming, just as a second machine was called starved. So a starved home can still double a short job.

`eighth --hours 720` took **89 s,** in one run. By the 41 ns a step that workers used on the 102, the steps alone would take 35.

| Seconds: half of the machines, 90%, the last | |
|---|---|
| First step | 0.9, 0.9, 0.9 |
| Half of its steps | 33, 36, 38 |
| All its steps | 86.6, 86.6, 86.6 |
| All stored | 87.1, 88.4, 88.8 |

Threads stepped for 65% of the time, and sorted and sealed for 8%. They waited for wind for 9% and for storage for 7%. For 10% they had no particles, nearly all on two machines that were called starved. There was no tail, and 0.2% of the steps were repeated after five homes moved.

## A new coordinator's cuts were not the cost

We meant to have a new coordinator take over its pools' cuts from the nodes, since its loss had once cost 3.4 s. The simulator said not to. `simulate slice 12 72 48` took 14.45 s, 14.57 if the coordinator lost power half way, and 14.60 if another machine did.
The successor led after 1.3 s, and had cut all three pools 0.7 s later. But each pool is cut about once a second anyway, and the others went on stepping meanwhile.

## Seeds on shared hosts

Only one drawn job in sixteen read files, for four snapshots at most, and no drawn host starved its machine. So the main job's own rules had little but stories.
Seeds from 8000000000000 now trace files for up to fifteen snapshots while hosts starve machines in spells. Nearly all shed bricks, and two fifths deal tiles. Five of the first 2,500 stalled, all by [one old bug](bugs/bug-sim-12-a-reader-waits-for-an-asker-that-swings.md).

## Fresh seeds

Two of the first 60,000 fresh seeds on 965afacd failed, of all kinds. Neither lost or changed a result.

- **8000270131517** was healthy with a deed on one drive. Two bits were flipped in one deed's file, one of them in the last page's length. That page was still read, since the file ended with it. Once the other page was mended behind it, it no longer was. Such a page now counts as damaged, and is written again.
- **7000270133626** was healthy while two of four drives had a damaged list of disks. Then etcd and the other two were destroyed. The cluster waited, and asked for `forget --absent`, which the trial's user never gives. In a copy that gives it, the seed passes. We changed nothing.

Of 100,200 more on c9669487, three failed. In 7000270150477 and 7000270154718 the cluster again waited for `forget --absent`, since no surviving drive had the list of disks. The third is [a stall whose cause is not known](bugs/bug-sim-13-a-coordinator-of-ten-jobs-loses-its-nodes.md).
