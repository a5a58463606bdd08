# eleventh-03: ERA5's ground, and others, are missed

- Class: wrong answer
- State: open
- Test: `tests/bugs/eleventh-03-era5s-ground-and-others-are-missed.py`, expected to fail
- Found by: an independent test (eleventh)

**How it showed.** Air that keeps 500 m above a slope ended at 1,364 m, as in client-02, though the ground was in the file of the wind. In GRIB it was a surface `z` beside `z` on pressure levels, or the model's terrain height. In NetCDF it was cfgrib's `z`, `Geopotential_height_surface`, `HGT_M`, or had the long name "orography".

Promises: P93, P103.

**Cause.** `name_as_ground()` in src/dataset/audit/audit.cpp goes by a short list of names. `add_parameter()` in src/dataset/grib/grib.cpp lists only the pressure levels of a parameter that has them.
