# The figures of 0.4.0

**No longer current.** These were the manual's figures until 0.8.0. Their jobs have 28 times the target's density of parcels, which hid what wind and records cost. [Performance](../docs/performance.md) has today's.

**These figures are of 0.4.0,** or a commit that led to it, unless they say 0.3.0. [The changelog](../CHANGELOG.md) says what later fixes cost.

Every figure here was measured, durable and with TLS, on a fresh seed, from before `submit` to the end of `wait`. A sample of each run was compared with `reference`,
unless a table says otherwise.
[scaling.md](scaling-of-0.1.0.md) has an earlier design on up to 976 machines, and [target.md](the-target-as-simulated.md) estimates 0.4.0 on 4,096. This page for 0.3.0 is in `4da65bf`.

## The fleet job on 102 machines

Cloud machines of 8 cores, each with one node and `--field-memory 4GiB`. These are all the runs of [the job](../bench/fleet/README.md) at `eb4748c`.
0.3.0 ran once, between them, on the same machines. Bytes are the interfaces' own counts. One run of each row was compared with `reference`.

| | 0.3.0, s | 0.4.0, s | Times faster, by the median | Aim | 0.3.0, GB | 0.4.0, GB | Aim |
|---|---|---|---|---|---|---|---|
| uneven | 35.8 | 9.0, 9.4, 11.8 | 3.8 | 2.5 | 331 | 65, 66, 67 | 70 |
| even | 24.9 | 11.0, 11.4, **19.0** | 2.2 | 2 | 266 | 80, 89, **130** | 90 |
| forty members | 31.6 | 12.4, 13.5, 13.8 | **2.3** | 2.5 | 440 | 68, 69, 69 | |

- The 11.8 s is the cluster's first job, and includes 1.3 s to compile the physics. We do not know why one even run took 19 s. It followed a job with a grid.
- On other machines an earlier commit ran in turn with 0.3.0, three times each, and was 3.5, 2.2 and 2.7 times faster. There 0.3.0 took 41-45 s for the forty.
- A thread steps for 6.5 s of the uneven job, so that takes 1.4 times its stepping; the goal is 1.2. The jobs read 4.4, 12.4 and 185 GB.
- In these nine runs no step was repeated, and no node was called slow.

| One run each | Seconds | Adds, s | Aim | Steps repeated | GB |
|---|---|---|---|---|---|
| Uneven; a machine loses power after 5 s | 12.9 | **3.5** | 3 | 0.8% | 69 |
| Uneven; a machine is paused after 5 s, until the job is over | 12.6 | **3.2** | 3 | 0.7% | 68 |
| Uneven; a machine shares its 8 cores with 16 busy loops; unchecked | 9.9 | 0.5 | 3 | none | 65 |
| Uneven on 1,020 one-thread nodes, ten to a machine; an earlier commit | 55.1 | | | 1.1% | 261 |
| Unequal, with 25 million parcels a member; an earlier commit | 26.9 | | | none | 186 |
| The same at `eb4748c`; unchecked | **stopped after 32** | | | | 191 |

- The lost machine was known within a second. Its particles were [found to be lost](one-rule-for-lost-work.md#finding-the-lost-between-waves) 4 s after that, and some only 6 s after.
- On 1,020 nodes the same machines take five times as long. Each brick is loaded by many more nodes: 136 GB in all, not 21.
- In the unequal job threads stepped for 27% of the time, and in the later run for 19%. [It waits for wind.](when-wind-is-the-work.md)
  In that run, and in those with a grid or a fault, a few healthy nodes were called slow, and one absent.

## On one machine

32 cores of an AMD EPYC, running nothing else, at `0c332c0`. The nodes have one thread. The two versions ran in turn, as `bench/run CASE --no-yardstick`.

| 32 nodes | 0.3.0, s | 0.4.0, s | By medians | Aim | Share spent stepping |
|---|---|---|---|---|---|
| `unequal` | 89.7, 93.1, 76.2 | 37.9, 32.2, 33.8 | 2.65 times faster | 2.5 | 23-26%, now 75-77% |
| `jet` | 27.9, 18.9, 16.9 | 18.7, 18.1, 18.0 | 4% faster | At most 15% slower | 64-78%, now 74-76% |
| `plume` | 25.9, 20.0, 19.1 | 19.7, 21.4, 21.0 | 5% slower | The same | 71-73%, now 73-74% |
| `vortices` | 23.2, 21.0, 20.6 | 26.1, 22.6, 23.7 | 13% slower | The same | 83-84%, now 76-77% |
| `gyre` | 10.0, 10.0, 9.4 | 10.7, 9.1, 9.2 | 7% faster | The same | 84-86%, now 85% |
| `marrowfield`, the batch form on files | 13.2, 10.6, 9.7 | 15.0, 13.7, 12.9 | **30% slower** | The same | 56-74%, now 57-62% |

The runs are in order. Pair by pair, `unequal` was 2.4, 2.9 and 2.3 times faster. It sends 15-16 GB where it sent 42-47, and reads 5.7 where it read 12-15.
In `marrowfield` stepping takes about as long as it did, and the loss is in [waiting for wind](when-wind-is-the-work.md).

The jet took 17.1 s with a kill, 18.0 with a pause and 18.3 with neither, once each; the aim is to add at most 4.
In single runs at `43035d1` the jet, plume, vortices and gyre took 0.64, 0.54, 0.49 and 0.35 of the yardstick's time.
**The peer was not timed for 0.4.0,** since its packages failed to install on that machine.

| 102 nodes, one run each | Sent, GB | Aim | Read, GB | Aim |
|---|---|---|---|---|
| `first-day-uneven` | 20.6 | 26 | 1.36 | 1.5 |
| `first-day-even` | 26.2 | 32 | 3.4 | 4.5 |

### A thousand nodes

`bench/run FLOW --nodes 1000 --field-memory 8MiB`, one run each, after the machine's memory had been touched once. [The journal](thirty-nodes-to-a-core.md) has more.

| | Seconds | Yardstick, s | Of the yardstick | Aim | Sockets (aim 200) | Peak MiB (aim 64) |
|---|---|---|---|---|---|---|
| `vortices` | 113 | 49.4 | 2.28 | 2.5 | 153 | 31 |
| `jet` | **66% done after 135** | | | 3 | | |

The jet stalled at 59%, and lost its coordinator twice. [0.5.0 mended that](bugs/bug-scale-01-crowded-machine.md). Neither flow was measured with faults.

With 0.8.0, in one run each, the jet took these seconds. The fault strikes one node, a third of the way through.

| Nodes | No fault | A kill | A pause |
|---|---|---|---|
| 32 | 18.7 | 19.8 | 19.0 |
| 1,000 | 136 | 160 | 139 |

## Awkward jobs

`bench/run CASE`, for the cases of `bench/varied`: 8 one-thread nodes on wind files. These are single runs, **on a machine that was busy with other work,**
and the two versions did not run in the same minute. So differences under a fifth mean little. [The journal](awkward-jobs.md) tells what they changed.
Memory is the largest node's, with its worker. The two flags add up to 512 MiB, but to 264 for `vast-field` and 288 for `members-unfit`.

| Case | | 0.3.0, s | 0.4.0, s | Share spent stepping | Peak, MiB |
|---|---|---|---|---|---|
| `point` | All from one point | 10.6 | 9.9 | 88% | 189 |
| `stack` | The same, continuously | 8.1 | 5.4 | 83% | 190 |
| `backward` | A record at every step: 0.7 GB | 2.1 | 2.0 | 27% | 205 |
| `costly-zone` | A step costs a thousand times more in one place | 8.5 | 8.6 | 87% | 285 |
| `costly-few` | Likewise for 500 particles | 8.2 | 8.1 | 85% | 216 |
| `large-state` | 4 KiB | 8.0 | 4.7 | 63% | 391 |
| `far-reads` | Each step reads a quarter of the way round the globe | 7.8 | 7.6 | 71% | 229 |
| `reads-back` | Each step reads three hours back | 5.4 | 5.4 | 77% | 280 |
| `jumps` | One step in twenty jumps anywhere | 5.8 | 5.6 | 71% | 235 |
| `vast-field` | One snapshot is over twice all the field memory | 13.3 | 6.8 | 28% | 104 |
| `members-costs` | Members differ in the cost of a step | 23.6 | 9.8 | 79% | 289 |
| `members-late` | Each is released 8 hours after the last | 13.1 | 8.5 | 64% | 340 |
| `members-in-turn` | Each is released as the last ends; the homes lack room | 9.6 | 10.0 | 56% | 467 |
| `members-many` | 50 members | 10.6 | 9.8 | 66% | 281 |
| `members-unfit` | The field memory barely holds one member | 11.9 | **19.2** | 39% | 56 |

- `members-unfit` waits for wind, since its readers have no room to read ahead. It was timed before [their pacing was loosened](when-wind-is-the-work.md). With twice the memory, its first day takes 6.6 s, and 8.3 in 0.3.0.
- `vast-field` reads its files 27 times, and 0.3.0 78 times. With `--field-memory 64MiB` it reads them 1.1 times, and takes 3.3 s.
- With little memory: `large-state` peaked at 190 MiB when its flags added up to 160, `backward` at 81 with 64, and `point` on four threads at 235 with 192.

**A continuous release,** `bench/run continuous --nodes 8`, takes 4.8 s, and 10.3 in 0.3.0. Each copy holds 166 MB, which is 1.3 times its 130 MB of records.
Nodes stepped for 61, 65 and 68% of three runs, where the aim is 60. **A step costs a tenth more:** 47 ns, and 43 in 0.3.0, which had no workers.

**Thirty days** of a small fleet job, `bench/run thirty-days --by-leg`, take 35 s with checked answers. No day costs much more than an early day of the even job.

| A day, on average and at most | Seconds | On the wire, MB | Read, MB |
|---|---|---|---|
| Even, days 2-5 | 1.15, 1.35 | 165, 190 | 68, 80 |
| Uneven, day 1 | 1.7 | 160 | 100 |
| Uneven, days 2-5 | 1.31, 1.58 | 133, 140 | 65, 110 |
| Uneven, days 6-10 | 1.26, 1.52 | 132, 150 | 60, 90 |
| Uneven, days 11-20 | 1.15, 1.38 | 134, 170 | 59, 90 |
| Uneven, days 21-29 | 1.04, 1.22 | 130, 160 | 56, 80 |

The figures of [reading](../docs/reading.md), [Python physics](python-physics.md), [grids](the-cost-of-a-grid.md) and [meshes](meshes.md) are with their subjects.

## Reading winds

All of this was measured with 0.4.0, or a commit that led to it.

`bench/reading` traces 20,000 particles through 2.5 GB of floats. Other work kept about half of the machine's 32 cores busy, so the speeds are lower bounds.

| | Aim | Measured |
|---|---|---|
| `once`: times that 4 nodes of 1 GiB read the files, for one job; for three at once | 1.3; 1.3 | 1.00; 1.00 |
| `deflated`: GB/s of floats for each of two nodes of 8 threads, with four members | 2.5 | **1.7, 2.0, 2.3**; 0.3.0 gets 0.41 |
| The same with one member, a job of a second | | **0.9, 1.2, 1.2**; 0.3.0 gets 0.33 |
| `far`: MB/s for each of two nodes, with 50 ms of latency | 800 | 852, 960, 976 |
| `cache`: share read from the source by a second job; after one node in 16 is lost | 2%; 15% | 0; 5.6% |
| `cache`: how much faster the second job is | 4 | 18 |

So a node read deflated files **five times as fast as 0.3.0, and not ten.** A GB took it 2.0 to 2.4 s of processor time, of which inflating is 0.85 and fresh memory about 0.5.
On another machine, with nothing else running, three runs gave **1.52 to 1.58 GB/s.** With `--everywhere`, half of the wind also passes through each node's event loop and TLS, which then sets the speed: about 0.45 GB/s deflated, and 530 MB/s from afar.

`bench/formats/run` times the checks of `submit`. One run each, at a load of 50 to 100. S3 is SeaweedFS on the same machine.

| Seconds | Files | S3 | nginx with 50 ms of delay, 128 files |
|---|---|---|---|
| 30,000 NetCDF-4 files; the aim is 60 | 19 | 17 | 0.9 |
| 30,000 classic files | 1.1 | 10 | |
| 30,000 GRIB files of 24 messages: analyses, whose headers differ only in the date | 8.0 | 38 | 5.9 |
| The same: forecasts, whose steps and members differ | 113 | 260 | |
| A Zarr store of 150,000 chunks | | 5.1 | |
