# The figures of 0.11.0 to 0.15.0

**No longer current.** These were the manual's figures until 0.16.0. [Performance](../docs/performance.md) has today's.
A cluster's time runs from `submit` to done, with TLS, and with every result on two disks.

## An early 0.16.0 beside 0.13.0

0.16.0 (b37a0cdc, with clang 19) and 0.13.0 (eda67a65) ran three times in turn, with no warm-up, on 32 threads of an AMD EPYC (Zen 3) without AVX-512. Its host is shared, and took time from all runs but the last.
The commands are `bench/member/run PROGRAM slice`, which checks a sample of the answers, and `bench/dispersion/run PROGRAM`, whose rows are of 0.15.0. **Every aim is missed.**

| Measured, seconds | 0.13.0 | 0.16.0 | Gain by medians (aim) | Processor seconds |
|---|---|---|---|---|
| `slice` | 15.0, 14.4, 13.9 | 12.1, 10.8, 8.6 | 1.33 (2.2) | 395 to 278 |
| `slice --even` | 17.8, 18.3, 18.0 | 13.3, 13.4, 11.4 | 1.35 (2.2) | 464 to 327 |
| That, with `--nodes 2 --threads 16` | 21.4, 19.6, 14.8 | 15.4, 17.2, 12.7 | 1.27 (2.2) | 462 to 325 |
| `slice --members 8 --unequal --hours 48 --nodes 16 --threads 2` | 27.7, 18.2, 17.5 | 14.9, 14.3, 11.2 | 1.28 (2.2) | 483 to 371 |
| Dispersion with RK4 alone | 2.21, 1.41, 1.43 | 1.31, 1.31, 1.36 | 1.09 | |
| With mixing | 5.83, 5.66, 5.85 | 3.25, 3.28, 3.13 | 1.79 (2.1) | |
| With mixing and a grid | 8.18, 7.80, 8.36 | 4.30, 4.44, 4.24 | 1.90 (2.2) | |

The processor bounds `slice`, and the disk writes for a third of it. RK4 is two fifths of the work, and [its blends are within a quarter of that processor's limit](a-step-on-busy-cores.md). 0.13.0 was itself [a third slower than 0.11.0](what-the-fixes-cost.md).

**On 102 rented machines of 8 cores,** `member --hours 720` took **152 s,** and 0.13.0 took 240, in one run each. The aims are 55 s and twice 0.13.0's speed, and the steps alone would take 37 s.
Their hosts took a ninth of their time, and far more from a few. Threads stepped for half of the job: the journal shows [where the time goes](where-the-time-goes.md).

**On rented machines of 2 cores,** 0.15.0 (63699ca1) ran `slice` with 4 members on 24, and 40 on 240. The machines differ in speed by up to twice, and their links are tunnels that use their cores. Each cluster was warmed up.

| Measured, seconds after `submit` | 0.13.0 on 24 | On 24 | On 240 | 240 over 24 (aim) |
|---|---|---|---|---|
| `--hours 72` | 27.5 | 22.6, 19.2 | 26.5, 22.1 | **1.16** (1.1) |
| `--hours 24 --even` | 13.7 | 13.2 | 13.5 | 1.02 (1.3) |
| `--hours 48 --unequal` | 10.1 | 9.6 | 11.9 | 1.23 (1.3) |

The first job took 22.5 s on 240 when a machine paused, 25.5 when the coordinator lost power, and 26.4 when a rack of 24 fell silent. One true member made **a third** of the forty's steps a second, for an aim of 0.65.
Threads [step for only a third to a half of the time](pools-on-240-machines.md) there. The journal has rougher figures for [churn](the-cliff-under-churn.md), [`submit`](what-submit-presumes.md), [distant stores](what-a-store-charges.md), [turbulence](turbulence.md), [Python](the-interpreter-in-vectors.md) and [meshes](air-and-meshes-in-vectors.md).

## The target

The target is 40 members of 3 TB, with 50 million parcels each, traced for 30 days in 3-minute steps with hourly records.
Its 4,096 machines have 8 cores, 32 GiB, 10 Gbit/s and a 500 MB/s disk each, and share 100 GB/s of input. **Tidewright has never run on that many, and an even release would probably miss the second aim.**

| Arithmetic | Aim | Floor | Estimate |
|---|---|---|---|
| The first job | 21 min | 20 min, to read the files | 20 min, if the store is kept busy |
| A later job on the same winds | 2 min | 86 s, for the disks, if nothing packs | 1.5 min from four regions; **2.9 min** from everywhere |

The estimates rest on 0.11.0's runs. The 1.5 minutes are one member's thirty days, measured below; with starved machines, as above, they are **2.5,** which misses too. The 2.9 are thirty times its even day, which includes the job's start. Both ran without a disk cache, with which tiles keep fixed owners and balance worse. The estimates leave out faults, mixing, a map, a shared store's limits on requests, and the coordination of forty members.
Each node would need 29 GB of disk cache, and 17 GB for each job's results before packing. A restart serves results at once, but rereading them takes six minutes with ten jobs stored. Submitting the winds as GRIB with indexes takes two minutes.

## The main job, on 0.11.0

`bench/member/run PROGRAM` traces one member at the target's proportions, for five days unless `--hours` is given. Parcels start in four regions, or everywhere with `--even`.
Each machine has its own server of winds, so reading looks cheaper than from a shared store.

**On 102 cloud machines of 8 cores.** They differ in speed by up to twice, and their links are tunnels that use their cores. 0.8.0 ran once, on the same machines. All runs on these machines came shortly before 0.11.0 was finished, and stored their results unpacked.

| Measured | Seconds | Read, GB | Sent, GB | 0.8.0: seconds | Read | Sent | Aim |
|---|---|---|---|---|---|---|---|
| `member` | 17.7, 13.3, 16.6 | 83 | 204 | 136 | 172 | 482 | 6 times; 85 GB |
| `member --even --hours 24` | 5.6, 6.3, 5.8 | 76 | 58 | 39.9 | 104 | 254 | 6 times; 110 GB |
| `member`, and a machine pauses for 30 s | 19.9 | 84 | 214 | | | | 3 s more, **missed** |
| `member`, and a machine loses power | 21.4 | 84 | 219 | | | | 3 s more, **missed** |

The same machines then ran in ten zones, on their larger and faster disks.

| Measured, one run each | Seconds | Read, GB | Sent, GB | Aim |
|---|---|---|---|---|
| `member --hours 720` | 92 | 657 | 1,403 | 120 s |
| `member` | 16.2 | 84 | 204 | |
| `member`, and the nodes of one zone are killed | 19.4 | 84 | 219 | A quarter more |

With no fault, at most 0.1% of the steps were repeated. No node was called slow. Threads step for about two fifths of `member`. [The journal](who-holds-the-others-back.md) has the trials, and the distance from each roofline.

**On one machine of 32 cores.** The aims assume AVX-512. This AMD EPYC (Zen 5) has it, but its host is shared, and runs differ by a quarter. 0.8.0 did not run beside these.

| Measured, with answers unchecked | Seconds | Read, GB | Sent, GB |
|---|---|---|---|
| `slice` | 7.1 | 3.6 | 5.2 |
| `slice --even` | 8.9 | 15.0 | 6.0 |
| `slice --even --nodes 2 --threads 16` | 12.3, 9.6 | 14.9 | 4.9 |
| `slice --members 8 --unequal --hours 48 --nodes 16 --threads 2` | 14.4 | 20.2 | 13.0 |
| `eighth --hours 24 --nodes 102 --threads 1 --field-gib 32` | 7.3, 8.2, 7.7 | 2.2 | 6.9 |
| The same, `--even` | 13.4 | 10.3 | 11.6 |
| `member --hours 72 --nodes 102 --threads 4 --field-gib 72 --set particles.count=3000000` | 21.1 | 45 | 18.8 |

The last stored its results unpacked, and its busiest node used 1.15 times the mean's processor time. On the next machine the two versions ran in turn. Its bytes and gains are by the medians.

| Measured, on an older AMD EPYC without it | Seconds | Read, GB | Sent, GB | 0.8.0: seconds | Read | Sent | Gain (aim) |
|---|---|---|---|---|---|---|---|
| `slice` | 11.1, 10.1, 14.6 | 3.5 | 5.1 | 44.1, 23.6, 23.9 | 15.0 | 10.3 | **2.1** (3) |
| `slice --even` | 13.4, 12.8, 20.1 | 15.0 | 5.9 | 47.1, 40.3, 43.5 | 18.3 | 32.2 | 3.2 (3) |
| `slice --even --nodes 2 --threads 16` | 28.4, 13.8, 19.8 | 14.8 | 4.8 | 84.8, 73.0, 90.5 | 19.3 | 22.2 | **4.3** (5) |
| `slice --members 8 --unequal --hours 48 --nodes 16 --threads 2` | 20.9, 18.2, 26.6 | 20.7 | 12.9 | 39.9, 31.4, 77.3 | 30.2 | 32.2 | **1.9** (2.5) |
| `eighth --hours 24 --nodes 102 --threads 1 --field-gib 32` | 11.8, 11.3, 13.4 | 2.2 | 7.8 | 23.4, 22.0, 47.3 | 5.2 | 13.1 | **2.0** (3) |
| The same, `--even` | 31.1, 20.6, 25.7 | 12.4 | 15.7 | 60.9, 52.6, 75.7 | 13.4 | 32.1 | **2.4** (3) |

Only the second runs had a quiet host. The last row read 10.5 to 14.2 GB, and was slower than 0.10.0's.

## Other jobs, on 0.11.0

On a machine of that older kind, and in turn. The first three are the job of `bench/dispersion`.

| Measured, seconds | 0.11.0 | 0.8.0 | Gain (aim) |
|---|---|---|---|
| Plain RK4 | 1.4, 1.6, 1.4 | 6.6, 5.5, 5.6 | 4.0 |
| With mixing | 3.7, 4.0, 3.7 | 21.9, 20.6, 21.5 | 5.8 (5) |
| With mixing and a map, which adds **40%** (30) | 5.2, 5.2, 5.3 | 99.4, 89.4, 91.4 | 17.5 (15) |
| `bench/compressed/run netcdf-levels` | 11.9, 11.3, 11.4 | 26.1, 24.6, 25.9 | 2.3 (2) |
| `bench/compressed/run zarr-snapshots` | 12.1, 12.0, 11.8 | 29.8, 29.2, 30.9 | 2.5 (2) |
| `bench/compressed/run grib-simple` | 11.8, 11.2, 11.1 | 25.6, 27.2, 25.7 | 2.3 (2) |
| `bench/run small-uneven` | 12.1, 12.3, 12.1 | 31.0, 32.5, 29.6 | 2.6 (1) |
| `bench/run jet` | 17.9, 18.0, 17.7 | 18.8, 19.2, 18.8 | 1.05 (1) |
| `bench/run gyre` | 7.4, 7.5, 7.6 | 9.7, 9.1, 9.3 | 1.2 (1) |
| `bench/run sink` | 9.2, 8.5, 10.0 | 8.5, 7.8, 8.0 | **0.87** (1) |
| `bench/run costly-zone` | 12.2, 11.3, 11.7 | 11.2, 10.9, 10.9 | **0.94** (1) |
| `bench/run far-reads`, which sends **43% more** | 11.8, 11.7, 11.3 | 13.6, 13.5, 13.0 | 1.15 (1) |

The journal has rougher figures, from busy machines, for [CCSDS GRIB](compressed-archives.md), [other varied jobs](costly-zones.md), [queries](questions-on-the-nodes.md) and [ring grids](ring-grids.md).

## Synthetic flows, on 0.11.0

`bench/run jet --nodes N` on one machine of 32 cores, with one thread a node, and `--field-memory 8MiB` for 1,000 nodes. The fault strikes one node, a third of the way through.

| Measured, one run each, seconds | No fault | A kill | A pause |
|---|---|---|---|
| 32 nodes, 0.8.0 | 18.7 | 19.8 | 19.0 |
| 1,000 nodes, 0.8.0 | 136 | 160 | 139 |
| 1,000 nodes, 0.11.0 | 48 | | |

The last is **2.4** times the bare arithmetic, for an aim of 2, with 103 sockets and 45 MiB a node.

These ran in turn on the older machine, with the jet to time 8.

| Measured | Seconds |
|---|---|
| `bench/run jet --set time.end=8` | 5.0, 4.8, 4.9 |
| The same with the first working version, `bench/BASELINE` | 23.8, 23.1, 23.3 |
| DIY and MPI: `bench/peer/run 32 jet 393216 --end 8 --blocks-per-rank 64` | 13.5, 14.2, 14.1 |

## A step

`bench/kernel/steps` times steps through global 0.5° winds on one core, by whole visits with cold bricks and hourly records. A C++ physics includes its worker and the hand-over.
These are processor ns a step on an AMD EPYC (Zen 5), as the median of three runs in turn. Eight cases ran at once, and runs differed by up to a third.

| Measured | 0.8.0 | 0.11.0 | Gain (aim) | 0.8.0, AVX2 | 0.11.0, AVX2 | Gain (aim) |
|---|---|---|---|---|---|---|
| `co2.cpp`, 4 parcels to a cell | 62 | 21 | **3.0** (4) | 55 | 25 | **2.2** (2.5) |
| `co2.cpp`, 0.15 to a cell | 66 | 19 | 3.5 (3.5) | 63 | 26 | **2.47** (2.5) |
| In Python, 4 to a cell | 70 | 20 | **3.6** (4) | 68 | 26 | 2.6 (2.5) |
| In Python, 0.15 to a cell | 75 | 19 | 4.0 (3.5) | 76 | 30 | 2.6 (2.5) |
| In C++ for one particle | 79 | 17 | 4.7 (3) | 65 | 24 | **2.7** (3) |
| `rk4` on even levels | 33 | 14 | 2.4 (2) | 36 | 14 | 2.6 (2) |
| `rk4` on uneven levels | 33 | 13 | 2.6 (2) | 34 | 15 | 2.3 (2) |
| `rk4` on hybrid levels | 31 | 14 | 2.2 (2) | 39 | 20 | 2.0 (2) |

With all cores busy, 0.10.0's `co2.cpp` took 69 ns beyond 80°N, and 0.8.0's 350. In 0.15.0, levels with a height for each point take about twice as long as hybrid ones.
The vector operations of `co2.cpp` alone would take 3.6 ns at 3.6 GHz.

## Beside other tracers, on 0.11.0

The programs ran in turn on four cores of a busy AMD EPYC, with a million parcels and steps of 180 s. Times cover the whole command.

| Measured, seconds | 0.11.0 | 0.8.0 | Other |
|---|---|---|---|
| `bench/python/advection --parcels`: RK4 by `tw.trace` | 2.1, 2.2, 2.0 | 6.3, 6.1, 5.2 | Parcels 3.1.4: 31.9, 32.6, 34.7 |
| `bench/dispersion/flexpart`: a plume, with mixing and a map | 4.2, 3.6, 3.2 | | FLEXPART 9.02: 22.3, 24.0, 29.3 |
| The same, released worldwide | 5.2, 5.6, 5.3 | | FLEXPART 9.02: 34.0, 33.8, 34.4 |

`tw.trace` **misses** its aim of four times 0.8.0. The two mix by different schemes, and that FLEXPART is Debian's, built in doubles. An independent review timed an optimised 10.4 at 14.5 and 23.2 s, on other files.

## Other benchmarks

`bench/reading` and `bench/formats/run` time reading and `submit`, and `bench/kernel/run` and `bench/python/run` a step.
Their last recorded figures are of 0.4.0. By 0.8.0 `bench/run marrowfield` had become **15% slower** for no known reason: measured in turn on 32 cores, 16.8, 15.5 and 15.7 s against 13.6, 13.1 and 13.7.
