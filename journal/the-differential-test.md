# A judge that shares nothing with the engine

**The problem.** Our tests compared a cluster with `reference`. An independent review found physics and files on which both were wrong in the same way.

| Option | Why not |
|---|---|
| Compile the user's C++ against a second, plain `Field` | It shares the public header, which holds the schemes and the batch |
| Trace in numpy, and compare positions | Rough winds part the two within hours, and a tolerance wide enough for that hides a stale cache |
| **Give each particle a hash of all that it reads, and generate the C++ with a Python twin** | |

Raw values are multiples of a power of two, so every packing holds them exactly and the hash must match to the bit. Reads go through any of 17 wrappers (statics, `thread_local`s,
caches, destructors, `catch (...)`, a C callback), and the State has any of 11 odd members. The twin has no wrappers, since a plain program gives the same answer with them.
Positions are compared within a thousandth of a cell, and the twin then goes on from the engine's. Files are NetCDF, Zarr or GRIB, with each file's types, packing,
units, order of dimensions and epoch drawn apart.

**What it found.**
- With physics inside the node, as in 0.3.0, 4 of the first 24 cases failed, two of them with wrong numbers and exit 0. With workers, none of 900 does, on `reference` or on a cluster.
- CF's spellings `degreesE` and `degreesN` did not tell an axis, so longitude and latitude were taken in the order of the dimensions. 18 of 200 cases were refused for it.
  Had all files agreed on the order, the axes would have been swapped in silence.

**Wrong guesses**, all in the judge: that `seed` sees a release time before it is rounded to a step; that GRIB's pressures ascend; that a GRIB file may mix orders of scanning.

**What it leaves out.** The poles, hybrid levels, and the values of random numbers. Zarr 2 arrays with no fill value are written whole, since an absent chunk of one is refused.

**By hand**, 50 more files and 34 more physics were tried. No physics ended `done` with other results than `reference`'s. These files were misread, and now are not: a region
across the seam left in a global grid's order, which was interpolated across the gap; nominal longitudes on a curved grid; a rotated pole that no attribute names;
`x_wind` given as v; and a vertical wind whose sign is only in its `long_name`. Fill values that CF's attributes do not declare are still taken as wind.
