# eleventh-03: ERA5's ground, and others, are missed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_other_names_of_the_ground`, `test_a_slope_in_grib_whose_parameter_is_also_aloft`
- Found by: an independent test (eleventh)

**How it showed.** Air that keeps 500 m above a slope ended at 1,364 m, as in client-02, though the ground was in the file of the wind. In GRIB it was a surface `z` beside `z` on pressure levels, or the model's terrain height. In NetCDF it was cfgrib's `z`, `Geopotential_height_surface`, `HGT_M`, or had the long name "orography".

Promises: P93, P103.

**Cause.** `name_as_ground()` in src/dataset/audit/audit.cpp goes by a short list of names. `add_parameter()` in src/dataset/grib/grib.cpp lists only the pressure levels of a parameter that has them.

**Fix.** Those names are known, and a GRIB parameter tells if it is also on the surface. docs/on-trust.md says by what the ground is known, since nothing marks it under any other name.
