# Stepping in a cluster: a sixth off, from four small things

*These figures are of the kernel that 0.9.0 replaced: see [a step in vectors](a-step-in-vectors.md).*

**The problem.** On one core a step of the jet took 25-30 ns. In a cluster of 32 it took over 50, and the kernel was half of all processor time.
A profile put 58% of the kernel in loading cells. A count showed why the benchmark flattered us: a visit has 69 particles on average, not 1,000.
Of 83 million rounds, 33 million had lanes empty and 8.5 million had one particle.

**How it was measured.** Whole jobs differed by more than the gains. So a trial build held all the rivals, drew one at random for each visit,
and added up the time and steps of each, by the size of the visit. Visits that were plainly preempted were left out.
Rivals that run the same code then agree to about 1%, even on a busy machine.

ns a step, with all that a visit costs. 32 nodes to time 6, on a quiet AMD EPYC with AVX2; medians of 3 runs.

| | jet | vortices |
|---|---|---|
| Before | 62.2 (60.1-65.2) | 78.6 (78.5-82.2) |
| **After** (1f14f96) | **51.8 (50.5-54.4)** | **65.2 (65.0-68.0)** |
| After, without putting neighbours together | 54.4 | 68.1 |
| After, without prefetching whole bricks | 52.7 | 67.4 |
| After, with paths prefetched only where the whole brick is not | 52.0 | 67.2 |
| After, with 24 lanes | 52.9 | 66.1 |
| After, with 16 lanes | 54.7 | 67.9 |

On a shared Emerald Rapids, with AVX2, one run gave 54.4 and 46.6 for the jet, and 63.1 and 53.5 for the vortices. No bit changed.

**What was kept.**
- *Less bookkeeping, and loading as needed.* A lane that cannot be done goes on as a NaN, so no masks are kept. Where most lanes have moved, each cell is
  loaded and used at once. GCC had also been reading rows twice. Together 8% on AMD's jet, of which loading as needed was 5%. With AVX-512 it was 0-4%.
- *Prefetching each lane's cell four steps ahead.* [Earlier](stepping-kernel.md) this gained nothing on one core, where the bricks never left the
  third-level cache. In a cluster it takes 9-14% off visits of 8 to 63 particles. Two steps ahead was worse than four, and seven no better.
- *Neighbours together* (`physics/line_up.hpp`): 5%, for a counting sort.
- *The last particle of a visit takes the single kernel:* 10% off the smallest visits.

**What failed.**
- Prefetching the whole brick four times as fast, or all at once, was 1-6% worse. Doing so for smaller crowds gained nothing.
- On the sphere, `moved` was 13% of stepping, most of it waiting for a cosine and a division. We worked those out for the whole batch.
  Its share halved, the random numbers' share rose to match, and the total did not move. Dropped.
- One round of trials showed no gain from any prefetching. GCC had deleted the function, since it only prefetched.

**Wrong guess.** We counted a quarter fewer instructions, and got 8%.

**What is left.** Visits of under 64 particles take a tenth of the steps and a fifth of the time. Lanes from several bricks in one batch might
recover 8%, by our arithmetic; it was not built. Paths are prefetched only on even Cartesian grids. On Marrowfield's winds, one core's step went from 67 to 62 ns
with AVX-512, and from 72 to 65 with AVX2 (best tenth, two runs each, shared machine).
