# A step is bound by its instructions, and not by its chains

**The problem.** After [a step in vectors](a-step-in-vectors.md), `co2.cpp` was 2.7 to 2.9 times as fast as 0.8.0's, and the aim was 4. No bit could change again.
In the main job (`bench/member/run … slice --nodes 2 --threads 1 --hours 12`) a worker took 17 ns a step, and 23 with `--even`. Half was RK4. The user's loop took 2.7, boarding and leaving 2.0, Philox 1.2 and records 0.9.

**How it was measured.** The Zen 5 virtual machine was busy, and one loop took from 1 to 1.7 times its best, from one millisecond to the next. Two runs of one program in turn differed by a fifth.
So rivals ran at once on one core, sharing it in slices, and rivals that did the same work mostly agreed within 3%. That inflates each figure, so compare only within a row.
Rows marked † are a loop alone on a warm brick, with rivals alternating every 0.1 ms in one process; they give the best hundredth.

## What was kept

Figures are ns a step.

| Change | Case | Before | After |
|---|---|---|---|
| A stage counts cells in floats, and one test sends any unusual lane to the careful code. The scheme's factors are kept | RK4†, AVX-512 and AVX2 | 8.7, 12.5 | 7.2, 11.1 |
| A cell is loaded as 8 rows and not 16 pieces | the same | 7.2, 11.1 | 6.9, 11.0 |
| Slopes are summed while they are in registers | the same | 6.9, 11.0 | 6.7, 10.6 |
| Those, and on hybrid levels one loop that loads the column and the cell, guessing that the level stays. Boarding and leaving are tight loops. `record()` is compiled in line with a `Packer`, and a few records wait for more | `co2.cpp` dense and sparse; `rk4` on hybrid levels | 30.6, 25.9; 27.1 | 24.6, 20.4; 22.5 |
| Lanes board together, 12 at least | the same | 24.6, 20.4; 22.5 | 23.2, 20.3; 20.1 |
| But at once, if over an eighth leave early | A hand-written RK4 in vortices | 32.5 | 30.1 |
| With AVX2, Philox has four chains, and one operation keys two rounds | Philox† | 3.5 | 3.0 |
| `moved` tests once for a flat grid, and `uniform()` has 6 operations and not 8 | The user's loop†, AVX-512 and AVX2 | 2.25, 4.24 | 2.07, 4.02 |
| The loops over registers are kept from being unrolled | `co2.cpp` sparse, AVX-512 and AVX2 | 19.9, 30.4 | 18.6, 29.9 |

The parts of the fourth row were not timed apart. Nor was the limit on prefetching, which keeps a large brick from pushing itself out of the cache.

Why lanes board together: one particle that leaves early puts its lane out of step for the rest of the visit. After some hundreds, every step had a few lanes to attend to.
Waiting leaves lanes idle, though, and by itself it made flows with many hops 4% slower than 0.9.0.

In the main job, for 6 hours and in turn, a worker went from 21.0 and 24.9 ns a step to 15.2 and 20.5; with `--even`, from 25.2 and 24.3 to 18.3 and 21.1. Those include seeding.
Beside 0.9.0, steps among fill values are 1.2 to 1.3 times as fast, near a pole 1.15, and on curvilinear A- and C-grids 1.04 and 1.08. The aim of 4 times 0.8.0 for `co2.cpp` was missed: on the busy machine it is about 3.

## What failed

The first guess was that a stage waits on its own chain of aim, load and blend. Profiles seemed to agree, since their samples gather at the ends of chains. But samples show where instructions retire, and nothing that only reordered them gained.

| Tried | Result |
|---|---|
| Each half of a batch loads its cells during the other's turn, in two arrangements | 2 to 7% slower |
| Chains interleaved by hand over 1, 2 or 4 registers† | 7.2, 7.0, 7.1. For 4 lanes, four registers are 28% slower than one. Two were kept |
| The end of one blend under the start of the next†; g++'s scheduler; `-fno-tree-ter` | Within 1%, or up to 5% slower |
| The third stage reuses the second's blend in time† | 6.9 and 6.9; with AVX2 10.5 and 10.3. Its stores cost what it saves |
| Sorting a visit into compact tiles, of three shapes | Within 2% when sparse; 3 to 6% for `rk4` on even levels |
| Prefetching each moved lane's cell before loading any† | 12% slower |
| Prefetching 4 or 24 lines a stage, and not 8 | 1 to 3% slower for `co2.cpp`; 24 gains 6% in small bricks |
| Not reading the rounding mode | Nothing, though profiles give it 0.6 ns |
| `moved_x` leaves its work for `moved_y` in a thread-local† | 0.2 ns, or 0.6 with AVX2, at best. But the quick kind of thread-local would keep a physics with a large one of its own from loading |
| `normal()` loads pairs from its table, with no gathers | 1%, within the noise |
| Philox in 8 chains† | No better at best, and up to twice as slow on a busy core |

## The distance from the roofline

The prototype's roofline of 3.6 ns assumes 3.6 GHz, a core to itself, and a grid known to the compiler. This core ran at about 3.2 GHz.
With AVX-512 and everything in the cache, RK4 takes 6.9 ns, the user's loop 2.1 and Philox 1.1. That is 10 ns before any visit, record or hand-over, and a whole visit's best tenth takes 14.5: four times the roofline.
Of RK4, 5.1 ns remain if no cell is ever loaded.

## Leads

- On the main job's own 0.15° grid (`co2-fine`), loading cells is half of RK4. It is no quicker with the brick in the cache: over half of a load is its twelve stores. A layout with fewer needs more shuffles in every blend.
- Philox and the second series of `moved` are about a tenth of a step. Less of either would change bits.
- A batch whose size is no multiple of four ends in a scalar loop. Copies of a live lane could pad it.
