# Short lives and frequent records are bound by cold memory

**The problem.** Two kinds of job spend little of their time in steps, and no benchmark had them. `bench/run spray` has 8 million trajectories, of which nearly all end within eight steps. `bench/run every-step` has a record at every step.
Under 0.13.0 the RK4 kernel was a tenth of either. The aim was to be twice as fast. **We reached 1.25 and 1.4 times in processor time, so the aim is missed.** The main job gained nothing that we could measure.

Figures are from `perf` on two nodes, from `submit` to done, on five cores of a machine with a load of 65 to 150. The same work varied by a third, so each run's RK4 kernel is its yardstick.
The best method was to run both programs at once on the same cores. Wall times then say little, since they share the cores and the disk.

| Processor seconds, side by side | 0.13.0 | 9aeafd61 |
|---|---|---|
| `spray` | 25.2, 25.4, 26.3 | 19.7, 19.9, 21.9 |
| Half of it, on nodes of one thread | 11.4, 12.4, 12.8 | 9.4, 10.2, 10.3 |
| The same, all released at once | 12.3 | 9.8 |
| `every-step` | 24.5, 25.0, 25.2 | 17.7, 18.4, 16.9 |
| Half of it, on nodes of one thread | 9.8, 9.3, 9.4 | **9.0, 8.7, 8.4** |

The right column also has the faster hand-over to workers. Digests are 0.14.0's. With a period of release they are not 0.13.0's, which released early.

## What was wrong

- **A shard got its records a few at a time.** A batch was split by step and by shard. With a hundred steps in a visit, each bundle had a few items, an allocation and several divisions, and was too short to prefetch for.
- **Sealing walked every particle three times in every leg,** though in most legs one in 500 takes part.
- Records between two multiples, such as releases and endings, were taken one by one with no prefetch.

| Change, one run each | By itself, in ms; RK4 took about 1,750 in `every-step` and 2,200 in `spray` |
|---|---|
| Sorted records carry their step, so a shard gets one bundle. Batches grow with the shards. One loop takes all records | `every-step`: taking 2,620 to 1,740; sorting 1,190 to 770; posting 440 to 60. `spray`: taking 1,140 to 900 |
| Sealing visits only those that arrived, and a chunk skips the others by the run | `spray`: 1,630 to 740 |
| The rows of one visit form a band, with a particle's records together | `every-step`: taking 1,740 to 1,150 |
| Steps of release are prefetched, and the rows that are due are counted inline | `spray`: taking records 830 to 540; arrivals 180 to 100 |
| A seed with the last one's time has its step | `spray`: about 150 |
| A chunk's size is foreseen, so it is not copied to shrink | That copy and its pages were 0.7% of `spray`, and 0.2% of the main job |
| Small chunks share an append | About 0.9% of `spray`, by the system calls' samples |
| The plan counts a record's cost, so such jobs have more legs | With legs of 72 steps for the usual three legs: 15.1 s to 14.4, and a node's peak 630 MiB to 500. Stored bytes moved by -4 to +3% |

In the main job, side by side, the ledger's functions had 845 ms before and 828 after. Sorting and arrivals gained, and taking records lost: 370 to 454. A needless second prefetch was dropped after that run.

## What failed

| Tried | Outcome |
|---|---|
| The packer compiled for AVX2 (236ed194) | 5%. A first timing showed 20 to 38%, but that was the noise of a core's other thread. The format fixes four lanes |
| Slices' checksums in AVX2 (the same commit) | 194 ms to 133, which is 0.4% of the job, for two more files |
| A counting sort of released particles (9aeafd61) | It spent on a second pass what it saved in copies |
| Posting a shard's mail at 12 KiB, while it is warm | Taking records rose by a seventh, in the main job too |
| jemalloc with `thp:always` | Taking records fell by a third, and copies by a fifth or more. But clearing pages took 3 to 5 s on this virtual machine, and `spray`'s peak rose by half. A long job might gain |
| jemalloc never purging large free blocks | No gain beyond the noise, and up to 150 MiB more |
| Larger writes to the disk | `dd` gave 0.7 to 1.0 GB/s with any size from 256 KiB to 16 MiB |

A leg might keep its bundles, and scatter them only when it is sealed. That was not built: by arithmetic it saves 4 ns a record, and it needs a third more memory.

## The floors

A record of `every-step` now takes 290 to 360 ns on these crowded cores: RK4 35, the rest of stepping 25, the system 80, copies 30, taking 20, packing and unpacking 18, sorting 12, binning 11 and the digest 8.
A prototype that packs whole rows needs 27 on a quieter machine, without links. The gap is passes over cold memory. Only rows that are packed where they are made would remove those.

On one machine the disk binds first. The two copies take 41 bytes a record of `every-step`, and 135 bytes a trajectory of `spray`. At 1.3 GB/s that is 32 and 104 ns, where 32 cores need about 10 and 75.

## A job's start and end wait for no timer

We logged every task, sync, report and pulse of a small main job. From its last step to done took 64 ms: 34 to seal, 12 more to sync, and 18 to confirm and record. A longer tail is the last leg on its way to the disk.
From running to the first cut took 0.17 s: 20 ms to file the job on two disks, and then seeding. The cut came 2 ms after the last shard was posted. Nothing was changed.

## Leads

- Every shard is seeded before any is stepped, so `spray` touches all its memory once, and the disk has little to do for the first sixth. Shards that are released later could be seeded later.
- The first wind is asked for only after the first cut, and came 30 to 60 ms later. Owners could read while homes seed.
- A leg with few particles still touches a page for each of them in each row.
