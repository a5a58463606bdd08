# Positions stay in longitude and latitude, and a C-grid's step is taken in index space

**The problem.** A trial by an oceanographer's standards had seven of seven native NEMO, ROMS, CROCO and POP data sets refused. A fifth of the
particles released in a coastal current ended as `missing_data`, and a polar stereographic map was traced as flat, 1.7 km wrong in 34.

**The options,** in nanoseconds of processor time for a step of RK4, on one busy machine. A rectilinear step takes 10 to 15.

| | A-grid | C-grid | |
|---|---|---|---|
| 1. Search at every stage, one particle after another | 820 | | |
| 2. The same, with a batch going through each link of the search together | 220 | 150 | What 0.4.0 shipped |
| 3. Each lane keeps its cell; every stage inverts it, and the rectilinear kernel interpolates | **33** | | Chosen for A-grids |
| 4. Each lane keeps its cell and its fluxes; invert once, and take the stages in index space | | **17** | Chosen for C-grids |
| 5. Keep (i, j) as the particle's position | | | Not built |

An independent review proposed 5. Physics, Python, records, releases and sums would each have to convert, and the seam and the fold would need rules
and mirrored halos. All that it saves over 4 is one inversion, two tests of the cell and one blend, which are a quarter of that step's profile.
Stepping an A-grid in index space was left out for its accuracy: the review had 110 m on POP that way, and we have 5 mm.

**Index space was also the cure for a wrong answer.** We took it for speed. But stages in longitude and latitude go straight where a coast bends, and land on it.
Of 200 particles pressed against a bending coast for ten days, 0.4.0 put all 200 ashore, and now none goes. Our old test of sliding had too weak a current to show that.
A step ends a billionth of a cell inside its face, or rounding the longitude would do the same. A step off the mesh's edge, across a fold or within 5° of a pole is still taken the old way, [unless it meets land](bugs/bug-ocean-02-stranded-at-fold-and-pole.md).

**A lane may remember its cell only if the past cannot matter.** Parcels walks from a particle's last cell. Where cells overlap, as along ORCA's fold, the answer then
depends on which node had the particle. Our definition has no memory: it starts from a table of bins, walks, and falls back on a tree of boxes. Two things make the short cut agree with it:
- A position is inside a cell by the signs of four cross products, and the cell across an edge gets exactly the opposite number. So there is no margin, in which particles on a coast would always be.
- Cells that overlap are marked, and searched every time. Testing all of ORCA12's would be slow, but an overlap must reach an edge of the mesh, so we spread from the edges. Without the marks, four tests fail.

**What else the step costs.**

| Medians of three, side by side | Rectilinear in 0.4.0 | Rectilinear | C-grid, with a cosine in each stage | C-grid |
|---|---|---|---|---|
| Daily snapshots | 15 | 15 | 21 | 18 |
| Three components, uneven levels | 20 | 22 | 21 | 16 |
| 800 by 700 cells, with far fewer particles than cells | 15 | 16 | 20 | 22 |
| Hourly snapshots, so 6 steps a visit, which begins with a search | 19 | 18 | 39 | 36 |

The third row was 46 until the cells round each lane were prefetched. A stage waited on its cosine, so a cell's area is now bilinear between its corners.
A curvilinear A-grid takes 35, 41, 57 and 55 in those rows.
All vary by up to a third from run to run: in another, the first row had 11 against 21, and the last 17 against 45, with the cosine.
Walking from the lane's last particle, which we guessed would be near, was no quicker than the bins.
GCC silently left the stage's loop scalar while it chose by a `bool` that did not change in it: look at `-fopt-info-vec`.

On the three-dimensional NEMO case, with 4,000 particles, we take 17, 0.4.0 took 245, and Parcels 3.1.4 takes 1,470 (medians of three).

**Against other tracers**, as the greatest distance along a path in metres:

| Case | Median | 95% | Allowed |
|---|---|---|---|
| Peninsula, C-grid | 0.00002 | 0.00006 | 0.1, 1 |
| Arctic, polar stereographic | 29.1 | 80.6 | 150, 800 |
| NEMO over the date line | 3.6 | 8.7 | 30, 50 |
| ROMS Nordic | 1.1 | 15 | 5, 60 |
| POP, global | 0.005 | 1.9 | 300, 5,000 |
| NEMO in three dimensions | 13 | 100 | 100, 600 |

We measure a face once, at its middle, so that both its cells see one flux. That is probably most of the difference from Parcels on C-grids.
In the example's islands, steps of 10 minutes err by a median 101 m in index space, and by 94 m the old way.

**A wrong guess.** We first mixed eastward and northward currents at a cell's corners as they came, and all six cases passed. Solid rotation over the pole was
306 km out, since east turns right round within a cell there. Beyond 85° each corner is now turned first, and the error is under 3 km.

## The rules at coasts and edges, in 0.11.0

`rk4`, `midpoint` and `euler` step in index space, and hold each stage
a billionth of a cell inside a closed face. So particles slide along coasts and the sea floor, however long the step. Across a fold and within 5° of a pole, steps clear of land go east and north instead.

A variable's own points must lie on the mesh's cell of the same index, or on an A-grid within a cell of it. An A-grid's fold may be its first row.

`describe` counts the cells that are left out: those that are twisted, or have a corner that is missing or a placeholder (a value that fills a block, or is out of place among its neighbours).
So is a cell many times longer than the next, if it spans over 20° or covers much smaller ones.
