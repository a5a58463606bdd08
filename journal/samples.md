# A sample is a grid whose cells are its rows

A new user could only take a grid's nearest cell for a station, and two obvious ways to a column's mole fraction gave 0.35 and 0.67 of the truth.
`tests/system/test_samples.py` holds the cases below.

## Where the sums live

| Option | Against |
|---|---|
| A small grid for each observation | A job has 32, and each step tries them all |
| From the records, at export | Records are hourly at best, and the client reads them all |
| A new kind of result | Chunks, recounts and repair would all be written twice |
| One grid with one time bin, whose cells are the rows (chosen) | A step may add to many cells, so two bounds on a task's and a leg's sums had to know of it |

Everything after the adder sees ordinary entries. The plain sum counts particles, and the air sum has the mass over the air.

Each column could have been summed by layers, with its kernel applied at export. That is twenty times the cells, and the kernel must be stored all the same. So it is applied at each step.
The rows travel in the job, which may have 6 MiB. As doubles, 100,000 kernels of 20 levels are 16 MB. They are rounded to 1e-4, and stored as compressed differences.

A column divides by the ground's pressure under each particle, and not under the centre. So well-mixed air gives its own ratio over any slope.
The circle has a sharp edge. A smooth one has less noise for its width, but the count of particles would no longer tell the noise.

## What is refused

A circle that overhangs the field would be too low, so it is refused or NaN. A row without a height is a column, which is a trap:
a table with only an `altitude`, or a tower with one blank height, is refused for that reason. WRF and ICON are refused, since their air has no density here.

## Finding them

The globe and the run are cut into boxes as wide as a circle and as long as a window. One bit for each hashed box turns most steps away.

The job is `examples/marrowfield` with its map, and 100,000 samples of 50 km and an hour. The figures are the share of processor time in the samples' own functions, in profiles of `reference --fast`.
The machine had three times as many busy threads as cores, so whole runs of one job differed by a quarter.

| Change | A satellite, with 20 levels | 596 towers, spread evenly | 596 towers, all in the four source regions |
|---|---|---|---|
| One list of rows for 32 boxes, and the library's sines | 6% | | 30% |
| A list for each box, a window's bits side by side, a short polynomial, and one map for both sums | 6% | 8% | 20% |
| Heights first, if 8 lanes are near a station | 5% | 6% | 12% |

On three nodes, with 150,000 particles in each member, the nodes' processor seconds in three turns were 31, 25 and 29 without samples; 33, 26 and 24 with the satellite; 26, 25 and 29 with even towers;
and 33, 37 and 32 with the crowded ones. So only the last shows, and it takes the whole fifth that was allowed. The satellite's table adds 1.2 s to `submit`, and an export takes 0.2 to 0.6 s.

We had guessed that the air's heights would cost most. It was walking the lists. Most particles near a tower are far above it, and a batch's heights are cheaper than its circles.
Overlap is the user's to choose: where each particle is in ten columns at once, it pays for ten.

## The same random numbers

Three identical members had a spread of 2.7%, since random numbers follow the trajectory. With `same_randoms` they follow the particle's id, and the first member keeps its bits.
It is not the default. It would change every ensemble's bits, and the members' mean would keep more of one member's noise.

## Faults

The example ran on four nodes, with legs of 24 steps: five times before the last change above, and five after it, with wider towers. In each, two or three faults were drawn: a node killed, a node paused for 4 s, or all killed.
Half of them came when 99% was stepped. No test in the suite has samples under faults yet. The digests of the trajectories, the map and both samples were those of `reference` each time.
