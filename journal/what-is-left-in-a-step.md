# With these bits, a step has little left to give

**The problem.** [The last entry](fewer-instructions-a-step.md) left `co2.cpp` about three times as fast as 0.8.0's with AVX-512, for an aim of four, and several AVX2 cases on the edge of theirs. No bit could change.
A step of 17 ns was 8.2 of RK4, 2.8 of the user's loop, 1.25 of Philox, and 4.5 in some twenty small things.

The method is that entry's: rivals ran at once on one core of a busy Zen 5, so compare only within a row. Rows marked † are a loop alone, with rivals in turn in one process. Pairs are AVX-512 and AVX2, in ns a step.

## What was kept

| Change | Case | Before | After |
|---|---|---|---|
| The third stage is only tested for staying in the second's cell, and the first needs no floor | RK4† | 6.45, 9.88 | 6.35, 9.82 |
| The secants have a loop of their own, just before the loads of cells, which need no arithmetic | RK4†, unrolled | 6.28, 9.76 | 6.13, 9.47 |
| Philox's chains are pinned in registers, round by round. g++ had reordered them, and spilled | Philox† | 0.87, 2.62 | 0.85, 1.97 |
| The test for edges uses minima and maxima, since a comparison under a mask waits six cycles | Its own time, AVX-512 | 0.47 | 0.23 |
| Lanes at one step share one verdict when they leave. Boarding and sorting keep their pointers in registers | Their own time | 2.2 | 1.6 |
| Outcomes that are not written in place are numbered as they come; and the stages stay one loop | `rk4` | 12.1, 15.6 | 11.1, 14.5 |

Together, beside 0.10.0: the built-in schemes take 11 to 15% less. `co2.cpp` takes 4 to 6% less with AVX-512 and 6 to 9% with AVX2, and Python 3 and 13%. Steps near a pole are as they were.
In turn with 0.8.0 on the crowded machine, `co2.cpp` is 3.1 to 3.3 times as fast with AVX-512 and 2.0 to 2.2 with AVX2, so it still misses its aims. Runs there moved by half.

## Mixing and grids

These are from profiles of `bench/dispersion` with its grid. Each is a share of RK4's time in the same profile.

| Change | Before | After |
|---|---|---|
| A lane's old sum waits a step, while its slot is prefetched. Into the second-level cache, that gained nothing | 0.42 | 0.23 |
| A node's table of sums is dense, with an index, and both are prefetched. Boost's map cannot be | 0.74 | 0.29 |
| The air's weights are vectors. A choice had left that loop scalar | 0.15 | under 0.07 |
| The encoder writes varints in place | 0.21 | 0.13 |
| A layer's corners are kept in pairs, and its means are prefetched while the logarithms are taken. Pairs alone gained a third of this | 2.12 | 1.93 |
| Diffusion mends a batch's rare normal numbers in one loop, and then loads pairs and does not gather. Neither gained alone | 0.52 | 0.24 |

On four nodes of one core, mixing went from 2.5 s to 2.1, and with the grid from 3.5 to 2.9. So the grid costs less, but still adds 37% there, for an aim of 30.
A third of that is in sorting, sending and storing 1.3 million sums for each leg, which does not shrink with the number of particles.

## What failed

| Tried | Result |
|---|---|
| One pass that samples a stage and aims the next, with the blend in time kept in registers for the third stage. It has a quarter fewer instructions† | 6.64, 10.58 against 6.45, 9.62. With the core's other thread busy it was 7% quicker |
| Passes cut finer: faces, then x, then the aim† | 2 to 4% slower |
| The third stage takes the second's blend from memory† | Nothing; with AVX2 4%, for 6 KB more of the first cache |
| The four stages unrolled | 1% quicker†, but no quicker than 0.10.0 in whole visits with a user's physics |
| `moved` in line, with a call that mends long arcs† | The user's loop goes from 1.71, 3.48 to 1.34, 2.64. But flat grids would pay for the series, and the AVX2 form would need fused products |
| `moved_x` leaves a note for `moved_y` in the Field† | 1.40, 2.83. It would make a pure function write |
| The series' terms as whole vectors in memory, for AVX2† | 0.13 less |
| Prefetching twice as much of the brick | 1 to 4% slower. A warm brick is only 1 to 6% quicker than a cold one |

So our guess that fewer instructions are always quicker was wrong: a long loop waits on its own chain, since the processor looks only so far ahead.

## The distance from the roofline

Without loading cells, RK4 takes 237 cycles for 16 lanes, where its 520 vector operations need 130. A cell's load takes 15 cycles with AVX-512 and 9.5 with AVX2, even from the first cache: it stores into 12 lines, or 6.
RK4, the user's loop and Philox take 8.7 ns on an idle core, and the best tenth of whole visits 14, for a roofline of 3.6. We see no way to four times 0.8.0 with these bits.

## Leads

- Cells in halves of lines would need 6 stores, but by our count a third more operations in every blend.
- The ground is found after every step, which is a sixth of `rk4` on hybrid levels. A brick's least ground would spare the batches aloft.
- `mix_below` still finds the ceiling for all lanes.
