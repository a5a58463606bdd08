# How the figures of 0.16.0 were taken

[Performance](../docs/performance.md) has one figure for each job. This has their commits, and the runs that it leaves out. 0.13.0 is eda67a65, and C++ physics were compiled by clang 19 in 0.16.0.
The code changed while they were taken, and each group had a fresh Zen 3 machine. Both versions ran under one copy of the scripts.

| Rows | Commit | Cores waited for their host, s a round |
|---|---|---|
| `bench/run`'s jobs but the jet and `far-reads`; `bench/python/run 2` | a76ae31f | 0.13.0: 1,005, 270, 277. New: 424, 247, 176 |
| `bench/compressed/run --checks 1` | a76ae31f | 696, 285, 146. New: 274, 202, 1 |
| The jet, its peers, Parcels, churn and 1,000 nodes | 8fe63655 | Under 13 |
| The main job, dispersion and `far-reads` | 69dd1f53 | 160, 51, 169. New: 10, 158, 18 |
| `co2-fine`, and the pause | 69dd1f53 | Under 8 |

**So the host favoured 0.16.0** in three groups, and gains in seconds may be too high. The first two groups lack the later [savings beside the steps](beside-the-steps.md).
The main job and dispersion ran under the originals from which `bench/member` and `bench/dispersion` were copied, after 100 GB of the machine's memory had been touched.
The three Python kernels ran side by side. So did the three churn benchmarks and Parcels, each on threads of its own.

## Did any job lose a twentieth?

Two seemed to, on the noisy host, and were timed again. Their processor time had not changed.

| Seconds | 0.13.0 | a76ae31f | Gain | Later |
|---|---|---|---|---|
| The jet to time 8 | 5.7, 6.2, 6.5 | 12.0, 6.1, 6.5 | 0.94 | 1.00 |
| `far-reads` | 20.5, 23.2, 26.2 | 27.3, 25.9, 22.9 | 0.89 | 1.03 |

`costly-zone` is 4 to 8% slower in each of four pairs, counting [an earlier one](a-step-on-busy-cores.md), for the same processor time. So it is at the bound, and the cause is probably its balance.
The other cases of `bench/varied`, `bench/fleet` and `bench/workloads` were not timed.

**`costly-zone` and `far-reads` take twice as long as in 0.11.0,** in both versions. We first suspected the compiler, but the zone's loop is a bare chain of sums and roots.
384 million turns of it took 5.7 s in the engine, and 2.9 in a program of its own. The State has an array, and such a batch is stepped twice to catch stray writes. A cheaper guard would nearly halve both.

## Other runs

- **C++ beside Python,** in median ns a step, from 0.13.0: `co2` 32 to 23, `adaptive` 341 to 172, and `chemistry` 112 to 38. All had the bits of their Python.
- **`co2-sparse`** took 46, 43 and 45 ns in 0.13.0, and 31, 34 and 31. An earlier trial of `co2-fine` gave 51, 51 and 50, and 39, 46 and 41, but only the new version had churn beside it.
- **On a crowded Zen 5 core,** `co2-fine` went from 63, 48 and 56 ns to 51, 34 and 32, and with AVX2 from 53, 51 and 75 to 37, 56 and 51. `rk4-hybrid` went from 27, 30 and 35 to 20, 23 and 19, and with AVX2 from 33, 45 and 22 to 30, 21 and 24.
- **Every compressed format sends 18 GB** between its four nodes, in both versions, and takes 10 to 11 s on a quiet host whatever its decoder. So passing wind on, and not decoding, may be the next limit.
- **Parcels' job** took 2.0, 1.9 and 1.9 s in 0.13.0, on an idle machine. 0.16.0's runs, and Parcels', had 24 busy threads beside them.
- **FLEXPART** was 79b5089, built with `make eta=no O_LEV=3`, beside 8fe63655. With 100 parcels it took 7.1, 8.4 and 10.2 s, and Tidewright 0.7, 1.2 and 0.9. [The other trial](particles-far-above-a-ceiling.md) had the same programs.
- **1,000 nodes** used 2,586, 2,597 and 2,511 processor seconds, and 0.13.0's 2,722 and 2,344. The yardstick took 30.3, 29.2 and 27.8 s. 0.11.0's 48 s were on another machine, so we do not know whether this has become slower.
- **Churn** with a map ran for 240 hours. Healthy, it took 22.9, 28.1 and 26.4 s, and with no map 10.3 and 9.5. A third run with no map failed to start, as two benchmarks compiled one server at once. 0.13.0 did not run beside these.
- **A pause of 30 s** cost nothing in a job of 16.5 s, three times, but that job ends before the node wakes. One of 600 hours, with `--count 50000` on the slow store, took 90.6, 94.2 and 90.7 s for 90.2, 90.4 and 90.3, side by side on ten threads each.
  On four cores at a load of 100 it took 211 s for 111 and 160 for 129. A third pair was stopped at 420 s, after a healthy 203.

## What was wrong with the scripts

`bench/run` left workers out of its processor time, so a C++ physics seemed to cost nothing. One round of `bench/python/run` gave a negative time, since the run that it subtracts also compiled the physics.

## On 24 machines of 2 cores

| Seconds | 0.13.0 | 0.16.0 | Gain |
|---|---|---|---|
| `slice --members 4 --hours 72` | 27.9, 26.0 | 19.5, 19.1 | 1.4 |
| `--hours 24 --even` | 14.1, 13.4 | 11.8, 13.1 | 1.1 |
| `--hours 48 --unequal` | 10.9, 9.3 | 10.7, 8.7 | 1.0 |

## The main job on 32 threads of a Zen 3

| Seconds | 0.13.0 | 0.16.0 | Gain (aim) | Processor |
|---|---|---|---|---|
| From four regions | 14.1, 12.2, 13.8 | 10.9, 9.9, 8.3 | **1.40** (2.2) | 389 to 266 |
| `--even` | 15.9, 16.8, 17.7 | 11.0, 14.8, 11.5 | **1.46** (2.2) | 463 to 310 |
| `--even --nodes 2 --threads 16` | 22.2, 18.4, 19.7 | 13.4, 15.1, 14.3 | **1.38** (2.2) | 483 to 324 |
| `--members 8 --unequal --hours 48 --nodes 16 --threads 2` | 19.9, 18.5, 18.7 | 13.4, 15.6, 13.5 | **1.39** (2.2) | 503 to 363 |

Two large nodes take **23%** longer than four (10). The processor is the limit: by arithmetic the first row's work fills all threads for 8.3 s. Steps are over half of that, and RK4's blends are [within a quarter of the hardware's limit](a-step-on-busy-cores.md).
