# science-42: levels that are numbered from the ground are upside down with `half_levels`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_levels.py::test_the_jobs_table_is_counted_as_the_levels_own_coefficients_show`, `tests/system/test_levels.py::test_the_jobs_table_is_not_turned_on_a_guess`, `tests/system/test_levels.py::test_grib_from_the_ground_is_in_doubt_without_its_pv_or_its_centre`
- Found by: an independent tester of the physics and grids

**How it showed.** With `lev = 1..N` and `positive = "up"`, a particle at 900 hPa moved at 29.9 m/s where the wind was 3. NCEP's GRIB was upside down too.

**Cause.** The job's table begins at the top, and level 1 was always given its first layer.

**Fix.** Levels are counted from the ground's end of it if a `b` or `sigma` along them shows that. If only `positive`, the centre or a table in the file says so, the job is refused.

**Cost.** Such levels must be numbered from the top, or traced with the file's own table. A file that is numbered from the top, but has such a sign, must lose it. Levels that are `positive = "up"`, and whose labels are not whole numbers, pressures or shares of one, are refused with a table of half levels. Files with no sign are science-43.

**Review.** The first fix believed `positive = "up"`, `pv` and the centre. An independent tester found two files that were then 150 km off, where 0.6.0 was right: ERA5 from Iris, which calls all hybrid levels "up", and inverted ERA5 from cfgrib with no centre. The first is now read by its `sigma`, and the second is refused. So is NCEP's GRIB as CDO converts it, which the first fix had missed. The tests have those cases.
