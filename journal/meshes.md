# On a curved grid, positions stay in longitude and latitude

**The problem.** A trial by an oceanographer's standards had seven of seven native NEMO, ROMS, CROCO and POP data sets refused. A fifth of the
particles released in a coastal current ended as `missing_data`, and a polar stereographic map was traced as flat, 1.7 km wrong in 34.

**The options.**

| | Keep (i, j) as the position | Keep longitude and latitude, and look up the cell |
|---|---|---|
| A step | No search, so today's kernels nearly serve | A search for each sample |
| Physics, Python, records, releases, sums | Each converts both ways, with the mesh's brick at hand | Unchanged |
| The seam and the fold | A rule for each, and mirrored halos | None: a cell is where it lies |
| The mesh | Bricks with no time, of any size; but seeding needs all of it | In the job, and whole in each process |

An independent review proposed the first, and it would be faster. We took the second, because every other feature then works on these grids at once,
with no second meaning of "position" to get wrong. `Bricks::containing` is still a function of the job and the position alone.

**The search has no memory.** Parcels walks from a particle's last cell. Where cells overlap, as along ORCA's fold, the answer then depends on the past, and
so on which node had the particle. Ours starts from a table over longitude and latitude, walks, and falls back on a tree of boxes.

**Against other tracers**, as the greatest distance along a path in metres:

| Case | Median | 95% | Allowed |
|---|---|---|---|
| Peninsula, C-grid | 0.00002 | 0.00006 | 0.1, 1 |
| Arctic, polar stereographic | 29.1 | 80.6 | 150, 800 |
| NEMO over the date line | 1.9 | 2.5 | 30, 50 |
| ROMS Nordic | 1.1 | 15 | 5, 60 |
| POP, global | 0.005 | 1.9 | 300, 5,000 |
| NEMO in three dimensions | 13 | 95 | 100, 600 |

We measure a face once, at its middle, so that both its cells see one flux. That is probably most of the difference from Parcels on C-grids.

**A wrong guess.** We first mixed eastward and northward currents at a cell's corners as they came, and all six cases passed. Solid rotation over the pole was
306 km out, since east turns right round within a cell there. Beyond 85° each corner is now turned first, and the error is under 3 km.

**The cost**, in nanoseconds of processor time for a step, from `bench/ocean` on a busy machine:

| | Curvilinear A-grid | Curvilinear C-grid |
|---|---|---|
| One particle after another | 820 | |
| A batch through each link of the search together | 250 | 180 |
| And turning the winds in vectors, with a finer table | 220 | 150 |

A rectilinear step takes 10 to 15, so the aim of twice that is missed by far: this is the price of the choice above. What is left is mostly
fetching each lane's corners and faces. Keeping them while a lane stays in its cell would save that, but only in cells known to overlap no other.

On the three-dimensional NEMO case, side by side with 4,000 particles, we take 200 and Parcels 3.1.4 takes 1,430 (medians of three).
A mesh of 1442 by 1021 is read and indexed in 1.0 s, and a million seeds are read and located on it in 0.8 s more.
