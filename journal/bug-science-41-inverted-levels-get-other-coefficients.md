# science-41: after `cdo invertlev`, model levels get the coefficients of the other end of the column

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_levels.py::test_a_table_may_run_against_the_numbers`, `tests/system/test_levels.py::test_grib_levels_are_numbered_as_their_centre_does`
- Found by: an independent tester of the physics and grids

**How it showed.** ERA5's levels 100 to 137 were put at 1 to 2366 Pa, and ends were 150 km off after six hours. With all levels the atmosphere was upside down, and `describe` looked right.

**Cause.** CDO turns the table of coefficients with the levels, and they keep their numbers. Level n was always given row n.

**Fix.** The table's direction is held to the numbering. Where it runs against `positive`, it is counted from its other end if the file shows that it was turned: by falling numbers of its rows or its levels, or by a centre that counts from the top. Otherwise the job is refused. GRIB has no `positive`, and its converters write "down" even for NCEP's levels, which rise from the ground. So there the centre decides.

**Cost.** A file whose table runs against `positive`, with no such sign, is refused. `submit` reads each file's own attributes too. GRIB that was inverted, and is not from ECMWF, DWD or Météo-France, cannot be told from sound GRIB. Nor can NCEP's once it is NetCDF. `docs/levels.md` says not to invert those.
