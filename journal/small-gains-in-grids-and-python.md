# Grids, `tw.trace` and a new Python physics each gave a little

**None of this is in the product.** It is at 94c28f71 (tag `trials/grids-and-python`). It rewrites the exact sums, had no independent review, and no whole job was shown to gain. "Kept" means kept there.

**The problem.** The grid of `bench/dispersion` added 40%, for a limit of 30, and `tw.trace` was 2.9 times as fast as 0.8.0's, for an aim of 4. No bit could change. **Neither aim was shown to be met.**
All figures are from single profiles on four cores of a busy Zen 5. No whole job was timed well enough to show a gain.

## Grids

On four nodes, about 0.3 s of 3.6 follow the last step. The rest is spread over heights, densities, finding cells and adding. These are shares of RK4's time in the same profile, with AVX2 unless marked.

| Change | Before | After | Kept |
|---|---|---|---|
| A lane's sums and keys in 32 bits | 0.35; AVX-512 0.24 | 0.22; 0.18 | Yes |
| Layers are counted for half a batch at a time | 0.25; AVX-512 0.17 | 0.22; 0.20 | Yes, though within the noise |
| A radix sort of cells | 0.12 | 0.07 | Yes |
| Slots are prefetched as a visit's table is emptied, AVX-512 | 0.09 | 0.04 | Yes |
| Boost's spreadsort | 0.12 | 0.14 | No |
| A visit's table as dense slots with an index | 0.23 | 0.27 | No |
| Varints without branches: writing; reading | 0.10; 0.09 | 0.11; 0.05 | No |
| Columns' places in the brick are found in vectors, for heights | 0.66 | 0.64 | No |

Together that is under a tenth of what a grid adds.

## `tw.trace`

Python's one reading thread spent up to 0.57 s clearing pages. Now each array is made by a thread of its own while the wind is read.
Four calls in turn took 0.98, 1.23, 0.77 and 1.01 s before, and 1.03, 0.77, 0.96 and 1.00 after, which is within the noise.
Importing numpy and xarray takes 0.5 s, leaving Python 0.25, and the tracer needs 0.8 on four cores. That is already more than the aim allows.

## Two new physics

Dust, in one-particle C++, settles in four sizes and reads the air after a jump. It took 11 processor seconds, and 96 in 0.8.0.
A moth, in Python, follows the sun and picks the best of three winds. It took 8.1, and 15.6 in 0.8.0, since `%`, `hypot` and `np.interp` went one lane at a time.
Those now try a formula in vectors, which has the same bits or gives up. The moth then took 5.6, though some of that is noise and warmer pages: the three had been about 0.9.

## Leads

- `atan`, `atan2`, `asin` and `tanh` still go one lane at a time, and are the moth's largest cost.
- A Dataset is written to a file first, which takes 0.2 s.
