# Real files on 0.8.0 and on 0.9.0

**The question.** [The rule of evidence](evidence-not-guesses.md) refuses more. Does it refuse sound files, or change results that were right?

**It did neither, in 85 jobs on 68 data sets. No set newly needs a key.**

| | Jobs | Sets |
|---|---|---|
| The same bits on both | 60 | 48 |
| Newly working | 2 | among those 48 |
| Refused by both | 23 | 20 |
| Other bits | 0 | 0 |
| Newly refused | 0 | 0 |

Jobs on other variables, cuts or conversions of the same data count as one set.

## Sources and method

The test data of Parcels, OpenDrift, COSIMA's cookbook, wrf-python, gridded, xroms, cfgrib, earthkit-data, pygrib, windspharm, xarray and Project Pythia;
Debian's `libncarg-data`; and the winds and currents that our own tests compare with other tracers. None of it is in the repository.

Each job has the keys that 0.8.0 asked for, and no others. Most trace 200 random particles for an hour with `rk4`; our own cases keep their jobs. The output of `reference` was compared byte for byte.

**The same bits:** ERA5 on model levels, on pressure levels, as an ensemble and on UTM; ERA-Interim; the IFS in GRIB and NetCDF; GFS, NARR and NCEP's reanalysis; AROME and HARMONIE; MPI's CMIP5 run;
NCL's samples; NEMO in two and three dimensions; ROMS as NorKyst, Nordic, Arctic and WCOFS; CROCO's means over depth; MITgcm, POP and OFAM; Copernicus Marine's currents and winds; GlobCurrent; and idealised flows.

**Newly working:** two GFS files with their vertical wind, which has fewer levels.

| Refused by both, for | Jobs |
|---|---|
| GRIB on a Lambert or reduced grid | 5 |
| Sigma levels of the sea | 4 |
| An unstructured mesh | 2 |
| WRF's moving nest, and its staggered grid | 2 |
| Coordinates that are absent or blank: MOM5's test files, and two of NCL's | 6 |
| A dimension that nothing marks, in POP's and SWASH's samples. We tried no further key. | 2 |
| Points that are not where the file says, or u and v on different levels | 2 |

## Without `wind`

The 62 jobs that run were tried again with neither `wind` nor `source`, which 0.8.0's job files required.

| | Jobs |
|---|---|
| It chose the job's wind, and gave the same bits | 48 |
| It chose GFS's u, v and w, where the job had two of them, or the wind at 10 m | 3 |
| It chose or offered the current on levels, where the job had the surface, a mean over depth or the ice | 6 |
| It asked: GlobCurrent, NARR and POP's `urot` (twice) have no known names, and one ERA5 has `etadot` | 5 |

## As Datasets

49 of the NetCDF jobs went through `tw.trace` on both versions: as xarray opens them, after `.where()`, and, if they have four times or more, after `coarsen`.
Of 116 runs, 90 gave the same positions and 26 were refused by both. As opened and without `wind=`, 27 were the same and 22 were refused by both.
OFAM after `coarsen` was refused at first, for [the bounds that it keeps](whole-series.md), and that was mended.

## What the sets lack

None has winds that were regridded from a curved grid, CDO's output on a map, MOM6's axes, a forecast whose steps widen, or model levels of an unlisted centre.
Those need a key by design, and were tried only on files that we made.
