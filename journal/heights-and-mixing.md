# Heights are integrated once for each brick, and mixing is a few vector passes

**The problem.** In 0.8.0, `bench/dispersion` took 5 s on 32 cores with plain RK4, 19 s with mixing and 85 s with its grid. The documents said that a grid adds a quarter.
The causes were these. Each height was integrated level by level, through bricks of 16 levels, so most reads fetched other bricks. The grid's weight called all of `record`, and so a height, at every step.
Mixing made a dozen virtual calls for each particle. And over a ground, each node fetched the whole of the first two snapshots to seed.

Figures below are processor ns for each step of the whole job, on four nodes and four cores of a crowded machine, where runs moved by up to half. Other work on the kernel and the data path landed in between. Trust shares of a profile more than totals.

## What each change gained

| Change | Before | After |
|---|---|---|
| Bricks of whole columns, where heights are integrated | mixing 1,354 | 711 |
| Altitudes in bricks, and mixing by batches, with layers looked up lane by lane (and the new random numbers, and twice the particles) | mixing 711 | 168, and 267 with the grid |
| Each lane keeps its layers' corners | heights 16% of the job, z at a height 7% | 5% and 5% |
| A table of 8,192 sums for a visit, and not 1,024 (and smaller bricks) | `Table::add` 6.0% | 3.5%, but 1.2% more for the table |
| Seeding from sheets | 126 MB fetched by each node | 0.5 MB; plain RK4 74 to 63, with the smaller bricks |
| Air sums and classes checked in vectors | 1.6% | under 0.9% |
| The last column remembered for one particle, and no `fmaf` from the C library | `ash.cpp` 1,148 | 784 |
| Logarithms of hybrid levels in a loop of their own | `ash.py` 410 | 259 |
| The ground found once for all reads over one place | 4.9% of the job | 2.3%, and 0.5% to compare |
| Columns and the ground's altitude found once for a place (AVX2) | heights 1.1 times RK4 | 0.7 times |
| Zstandard's level -3 for sums that are soon decoded again | matching 0.6 times RK4 | 0.34 times; the bytes were not counted |
| `tw.trace`: seeds in hexadecimal, flat records, seeding on all threads | 7.1 s of processor time | 3.9 s |

Moving sums off the event loop saves no processor time. It removes stalls in which the loop sorted and compressed a leg's sums; those were not timed.

## In turn with 0.8.0

These ran on the same four crowded cores, and include the other work of that day.

| Seconds | 0.8.0 | Now |
|---|---|---|
| `bench/dispersion/run`: plain RK4 | 4.2 | 1.4 |
| Mixing | 29.1 | 2.4 |
| With the grid | 97.3 | 3.1 |
| `bench/dispersion/own`: C++ | 25.8 | 6.7, 5.9 |
| Python | 27.9 | 2.4, 2.6 |
| `tw.trace`, a million seeds for 120 steps of RK4 | 5.9, 5.1, 5.4 | 3.1, 3.0, 2.8 |

The grid added 26 to 36% of processor time in the last runs, so it is on the edge of its aim of 30%. `tw.trace` misses its aim of four times.

## Where the altitudes are kept

- **In the brick (chosen).** They are made once, with the interleaving of the wind, and all threads and workers share them. The brick cache counts them, so the memory settings hold. A brick of four variables grows by a quarter. Nothing more travels.
- **In a table of each thread, filled column by column.** This was designed and not built. Its layout would be better, but `reference --fast` visits a large brick 8,192 particles at a time, so each column would be integrated about 15 times.

## What is kept

The first version kept altitudes, and interpolated them. Two tests against the exact integral in the interpolated column then failed: by 1.7 cm at 700 m, and by a particle in the wrong layer of a grid.
A hybrid level's altitude is not linear in the surface pressure, so over a steep mountain the error would reach metres aloft. So a brick keeps the **mean temperature** below each point, which hardly depends on the ground.
That is interpolated, and multiplied by the logarithm of the pressures at the position's own ground. Both tests pass with their old tolerances. On pressure levels the two are the same.

A height is the altitude of z less that of the ground, so it is exactly 0 there. Within a layer it is quadratic in the logarithm of the pressure, and `z_at_height` is its exact inverse.
The altitudes rise from level to level, so the inverse may search from any layer. That is why a temperature that is not positive counts as a gap, and why a level has the same value in both of its layers even beside a fill value.
No `fma` is used, so every instruction set has the same bits without the C library's help.

## Wrong guesses

- **That looking up two layers lane by lane would take 7 ns.** It took 42: some 600 instructions, most of them waiting for each other. Keeping 32 corners for each lane, side by side, made it 14.
- **That `log(live ? x : 1)` would be vectorised.** Where `x` held another choice, g++ 12 left the loop scalar. It needs a loop of its own. `moved` likewise stayed scalar while its results were chosen in the same loop.
- **That the event loop's hashing was the grid's main cost.** It was 6% once heights were cheap.

## Sums off the loop

The outbox holds what tasks hand it, and an errand adds it up or encodes it. A home's messages wait in order with its recounts, and an errand reads them. What waits counts as work in that leg, so the coordinator orders no recount meanwhile.
Dropping messages when too many wait was written first, and given up: a large leg could then be recounted for ever. Now the loop reads them itself, which holds the senders back as before.

With 0.4.0, a daily grid of 1° and 20 pressure layers added 13% to the uneven fleet job on 102 machines, and 26% to two fifths of the even one on 40. That has not been measured again.

## The roofline

This is an estimate from the formulas, and not a count of instructions. At four 512-bit operations a cycle and 3.6 GHz, mixing's 900 operations take 8 ns, the grid's 450 take 4, and RK4 3.6.
Measured on shared cores, RK4 took 11 ns, mixing 60 more and the grid 40 more. So mixing is about seven times its roofline and the grid ten, where RK4 is three.
The lanes' corners (36 KB here, beside the kernel's own) do not fit the first-level cache, and the samples lie on the loads of the blends. A lane that changes cell costs some 150 scalar instructions.

## Leads

- The two temperatures and the boundary layer are still located apart from the heights.
- `mix_below` finds the ceiling's z for a quarter of the lanes at the cost of all, though most are far above it.
- A C++ `record` runs whole for a grid. Pruning it needs a second compiled form.
- A release by height, with a temperature, still reads whole bricks to seed. That matters only if it covers much of the globe.

## Which columns are used

Each column of the grid is integrated once for each snapshot, and a position's is interpolated from the four around it. Between the last row and a pole, the columns are that row's. Nodes hold the integrals as one more variable in `--field-memory`, in boxes of whole columns.
