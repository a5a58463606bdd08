# science-42: levels that are numbered from the ground are upside down with `half_levels`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_levels.py::test_the_jobs_table_serves_levels_numbered_from_the_ground`
- Found by: an independent tester of the physics and grids

**How it showed.** With `lev = 1..N` and `positive = "up"`, a particle at 900 hPa moved at 29.9 m/s where the wind was 3. NCEP's GRIB was upside down too.

**Cause.** The job's table begins at the top, and level 1 was always given its first layer.

**Fix.** Levels are counted from the ground's end of it if they are `positive = "up"`, or are GRIB whose `pv` or centre counts that way.

**Cost.** Levels that are `positive = "up"`, and whose labels are not whole numbers, pressures or shares of one, are refused with a table of half levels.
