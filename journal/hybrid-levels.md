# Hybrid levels are sampled as they are, in whole columns

**The problem.** A model's levels move with the surface pressure, so a particle's cell cannot be known before some of the field has been read.
But placement must choose a brick from the position alone.

| Option | |
|---|---|
| Regrid to pressure on reading | It loses the levels near the ground, which are the reason for having them. |
| Bricks of levels at a standard surface pressure, with a halo | Over a mountain that is many levels out, and each miss waits for another brick. |
| **Chosen:** a brick holds whole columns | The brick follows from x and y. It loads levels that no particle may visit. |

The surface pressure is interpolated first, and the level is found in that one column. The kernels keep each lane's corners and coefficients,
so most stages search for nothing. `field/levels.hpp` is all that the sampler knows of the vertical.

**How we know.** Over the Alps it is within 0.02 m of an independent RK4, and 0.13 m of MPTRAC.

**What it costs.** The first kernel, in doubles, took 34 ns a step against 20 on pressure levels. The column is now worked in floats, in registers:
25 against 18 with AVX-512, and 35 against 23 with AVX2, at best on a busy machine.

That left no margin under the limit of 1.5, so `bench/kernel/levels` now times a hard case, 0.25° and 60 levels, with both runs sharing one core.
The cost is in lanes that change column or level: a branch that cannot be foreseen, at the end of a long chain. Finding the level by counting, in vectors,
gained nothing measurable alone, and nor did a pass of its own. One loop over the whole batch's changes did, where registers are few.

| Times a step on pressure levels, in six runs on a busy machine | Before | Now |
|---|---|---|
| AVX2 | 1.37 to 1.54 | 1.24 to 1.40 |
| AVX-512 | 1.30 to 1.45 | 1.27 to 1.40 |

**A wrong guess.** The kernels once gave wrong answers under the sanitizers alone, and we suspected our own aliasing. It was GCC 12:
with `-fsanitize=undefined` it miscompiles `(c < 4 ? a : b)[i + c % 2]`, which five lines show.
