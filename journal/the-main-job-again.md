# The main job again: a tenth faster, and its floor fell too

*Moving borders were removed in 0.4.0: see [blocks-follow-the-work](blocks-follow-the-work.md).*

**The problem.** `bench/run marrowfield` took 1.33 times the sum of its floors, against 1.25. A node stepped for 8.0 s where the floor
was 4.9. Two layouts also broke the memory limit. [The first attempt](the-cost-of-a-record.md) had left a thousand small costs.

## What the profile said

These are from a shared Intel machine, at be759f3. The job took 9.0 s there.

- **Sampling does not wait for memory.** The kernel took 1.25 times as long as the user's code in the job, and 1.29 times in the floor's own run,
  whose winds are in cache. So we did not try more prefetching. We had no such profile of the AMD machine.
- **All code is slower when every core is busy.** We think that the 32 cores are 16 with two threads each. The floor is timed on one, alone.
- **The start and the end are small.** The first step came 0.33 s after `submit` began, in pieces of 20 to 130 ms. The teams ended 0.4 s apart.
  In between, 30 to 31 cores were busy.
- What is done once a visit took about 13%, and the wind's way from file to brick about 12%. Apart from `memcpy`, no one function of those took over 2.2%.

Whole runs varied by a third on that machine. So small changes were judged by their share of a profile of one member on 8 nodes.

## Kept

| Change | Before | After |
|---|---|---|
| A batch's due lanes are recorded in one guarded call, and packed in passes. Bins lie in pages that are used again (608ad15) | about 9% | about 7% |
| A closure was copied just after it was written, and each step stalled on it | 1.05% | 0.2% |
| Wind is interleaved a level at a time, in the cache (ddfb8ab) | 1.15% | 0.4% |
| Slabs are dealt in hands of three, so four nodes open a file and not eight (11af401) | HDF5 1.2% | 0.7% |
| A home remembers where the last record went | 1.7% | 0.9% |

With the first four, all samples over those in the user's code fell from 4.74 to 4.50. Much of what `memcpy` had cost only moved to its callers.

**Longer visits and batches** (95de7a2): up to 9 and 10 ms, not 5, where a round is long. Six runs each on an AMD machine whose host was at times contended:

| | Seconds | Of which messages |
|---|---|---|
| 5 ms | 12.99 (with compiling), 12.95, 11.94, 10.83, 11.22, 11.12 | 2.21-2.88 |
| 9 and 10 ms | 11.47, 12.82, 10.53, 11.51, 10.95, 10.41 | 1.92-2.67 |

That is about 3%, and within the noise of any one pair. The trial scaled all rounds; what landed leaves those under 32 ms as they were.

## Failed

- **Cheaper replicas.** Nodes of a team were busy for 5.4 to 6.2 s, yet no replica ever opened. Particles seldom hop here, so a node
  with too many falls behind and never has a backlog. At 0.3 of the price the job was 3-11% slower, and at 0.15 over 50%: whole queues swung to and fro.
- **Loans** (f53f99d, taken out in 6b90c13). A node two windows behind lent one brick for one window. On 8 nodes idle time fell from 10.9% to 9.8%.
  On the AMD machine, where [borders move](moving-borders.md) too, it gained nothing: the first row above is with loans, and without them the runs took
  12.02, 13.03, 11.39, 11.25, 10.98 and 11.20 s.
- **Working out the cosine in a pass of its own**, so that no lane waits for its division. A sixth of the kernel's samples lay about there, but nothing changed.
  Nor did skipping the test for a pole in bricks far from one.
- **Bricks twice as long, and legs twice as long.** Neither changed the profile, and the legs cost 15 MiB.
- **A quicker estimate of the wind's speed** in `submit`: nothing that we could measure.

**Not built.** A node could read its own block's rows from a plain file. But blocks are a quarter of a row wide, so it would read everything four times,
or make a call for every 360 bytes. Blocks that are bands of latitude would be uneven, and too thin in a large team.

**A bug on the way.** A State of 4 bytes travels as 8, and the new copy took all 8 into its lane, over its neighbour's. The unit tests and 200 seeds passed.
The audit copy in `test_bad_physics.py` caught it before it landed.

## Memory

| Peak, MiB | Limit | Before | After |
|---|---|---|---|
| `marrowfield-days` | 160 | 171 | 157 and 155 |
| 4 nodes of 8 threads, with 512 MiB each | 608 | 692 and 708 | 580 and 564 |

- **Inflating.** Keeping large buffers off the heap did nothing alone. The slabs' spare pages must go too, since most of a chunk's slabs need none until it is inflated.
- **Homes.** With 300,000 particles on a node, the heap held 130-200 MiB and had grown to 274. All legs end together, and their small heaps leave no hole for a chunk.
  So a node now seals no more while 16 MiB are unstored. And beyond 48 MiB, homes take their room from a large field memory. Taking it from bricks alone gave 628.

With a node killed, plain `marrowfield` peaked at 158 MiB (one run).

With 8 threads the job took 7.8 s against 9.7 (one pair), and 8.9 and 9.2 s with the last change. **The one event loop is still 80% busy.**
Before the change to homes, a fifth of it was cutting bricks, over a quarter the ledger, and a sixth chunks.

## Where it ended

A quiet AMD machine, four runs each, in turn. The later code has loans, but not the longer visits or moving borders. It also has
[cheaper random numbers and `moved`](one-particle-steps.md), which lower the floor as well as the time.

| | Seconds | Stepping floor, s | Of the floors |
|---|---|---|---|
| be759f3 | 14.10 (with compiling), 11.99, 12.10, 12.14 | 4.8-5.0 | 1.58, 1.32, 1.33, 1.31 |
| Later | 10.76, 10.83, 10.97, 10.83 | 3.9-4.6 | 1.33, 1.24, 1.32, 1.20 |

**The median is 1.28, so that code missed the target.** The ratio now varies with the floor more than with the job.
[figures-of-0.4.0.md](figures-of-0.4.0.md) has the figure for the last commit.
