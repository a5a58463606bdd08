# Sums that no order can change

**The problem.** A grid must have the same bits on any cluster, and doubles do not add in any order. Weights may be 1e-30 kg or 1e60.

| Option | |
|---|---|
| 64-bit fixed point, with a scale in the job file | A wrong scale gives zeros or overflows, hours into a run. A decayed tail vanishes. |
| 128-bit fixed point, with a scale found from the seeds | A physics may change its weights by any factor later. |
| An accumulator over every exponent | Exact, but over 250 bytes a cell. |
| **Chosen:** three integer digits of 24 bits, at fixed powers of two, from the highest that any term reached | 32 bytes a cell, and no scale. A term is good to 2^-48 of the largest in its own cell. |

Nothing carries between digits, so it does not matter when a low one is dropped. The step's length is multiplied in only at export, which makes
residence times exact. Tables are sparse, since a plume fills few cells.

**How we know.** `system/grids` compares with sums made from a record of every step, at both of those scales.
