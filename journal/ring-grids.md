# Rings are spread over columns as a brick is filled

**The problem.** nextGEMS, Destination Earth and the IFS publish on HEALPix and reduced Gaussian grids, and all were refused. The aim: 12.6 million cells a level,
each chunk read once, and at most 1.5 times the time of a regular grid of as many points.

**The design,** from an independent review. The field is rectilinear, with a row for each ring, so kernels, poles, hybrid levels and placement are unchanged.
A slab is a range of cells, of any length. A part is the runs that a slab has of the rings around a brick. They wait in the brick's own rows, and are spread
in place of the usual interleaving. A column's weights come from whole numbers, so no value depends on the brick.

**As many columns as the longest ring has points.** Twice as many would reproduce HEALPix's equatorial rings exactly, but bricks would have 2.7 times the files' values
and not 1.3. In the review's case both widths err by the same 2.6 km. The wider was not timed: the narrower already uses most of the 1.5.
A rotation of 1,700 km ends 1,230 m off at an nside of 32, 87 m at 128, and 1.9 m at 1,024.

## What each change gained

These are processor seconds in profiles of `bench/rings/run ... nested-zstd`, of about 25. The machine was busy, so they are rough.

| | |
|---|---|
| Each brick of a run worked out its own runs. Now a part's are found once, and dealt. | 3.1 s of geometry became under 1 |
| Nested cells were gathered as parts were cut, which missed the cache. Now a slab is lined up along its rings as it is read. | 2.7 s became 0.4, and more plain copying |
| Prefetching for that gather, in a small trial. Not kept. | 2.0 ns a value became 1.5, against 0.75 for lining up |
| A large piece is cut by cells, and not by levels. | Within the noise: plain chunks went from 1.63 to 1.46 times |
| On one machine, a field that does not fit was swept again for each straggler. They now go on while their brick is cached. And nested slabs get 960 MiB and not 240, since a diamond spans several rows of bricks. | 59 s became 14, not measured apart. The regular grid, with the first alone: 28 became 15 |

## Against a regular grid

An nside of 1,024, five levels, three winds, a million particles and 30 steps a snapshot, from the page cache. Two nodes shared two cores with other work. Medians of three or five runs in turn.

| | Wall time | Processor time | Times read |
|---|---|---|---|
| Nested, blosc and zstd | 1.24 | 1.32 | 1.00 |
| Nested, plain | 1.46 | 1.37 | 1.00 |
| Ring order, plain | 1.12 | 1.16 | 1.00 |
| Nested, GRIB with CCSDS | 1.28 | 1.37 | 1.00 |
| Octahedral, the same | 1.39 | 1.41 | 1.00 |
| `reference --fast`: nested, zstd and plain | 1.12 and 1.32 | 1.07 and 1.20 | not counted |

In the last row, the regular grid has the smaller cache of slabs. What is left is the larger bricks, and a step that costs a third more: rows are uneven, and half as high.
Diamonds do not fit tiles, so compressed nested chunks send twice the bytes between nodes.

## Evidence

The order comes from an attribute or the job, and a conflict is refused. Attributes outlive `sortby`, `isel` and regridding. So every index, longitude and latitude is checked,
and a variable with two horizontal dimensions is never taken for rings. ICON's stores call their pressures `generalized_height`, as it does its level numbers; units of pressure and a value above 500 tell them apart.

Debian's ecCodes lacks HEALPix's template, and then cannot name a message's parameter. We read its 12 octets, and show the library a plain row in their place.

## GRIB's maps

Lambert, polar and rotated grids are given CF's axes and mapping, and become meshes. Eight real files put their points within a metre of ecCodes's.
The first point is projected by a formula, since nodes index the files and have no PROJ. [NCEP's GRIB 1 has its own sphere](bugs/bug-rings-01-nceps-sphere.md), and [a southern polar map in GRIB 1 is refused](bugs/bug-rings-02-southern-maps-in-grib-1.md).

With winds along the grid, a rotation of 850 km first ended up to 900 m off, where we expected 50. An independent review found two causes, and neither is in the reader.

| Worst error in metres, in cells of | 50 km | 25 km | 12.5 km | 6.25 km |
|---|---|---|---|---|
| Over a pole, in steps of 10 min | 1,005 | 477 | 374 | 184 |
| The same, in steps of 10 s | 689 | 189 | 45 | 13 |
| An ellipsoid's Lambert map, with the flow projected on each axis | 602 | 615 | 618 | |
| The same, with the flow split into parts along the axes | 58 | 19 | 7 | |

A mesh takes its directions from each cell's sides, so they jump between cells, most of all near a pole. Steps that cross a whole cell sample those jumps by chance.
And an ellipsoid's map has axes that are not quite at right angles on our sphere, so the test's winds were not the flow's. A real model's winds along such a map are turned by up to 0.2°.

**Not done.** Regions of ring grids, HEALPix on an ellipsoid or at several resolutions, Mercator and staggered GRIB, and `etadot`. Each is refused by name.
