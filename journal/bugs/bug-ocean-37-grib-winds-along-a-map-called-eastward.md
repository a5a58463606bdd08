# ocean-37: winds along a map, as cfgrib labels them, are traced as east and north

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_refused.py::test_eastward_winds_that_grib_says_are_along_the_grid`
- Found by: an independent tester of the physics and grids

**How it showed.** On HRRR's projection, a wind due east carried a particle 49 km south in 216 km.

**Cause.** cfgrib takes `eastward_wind` from a table of parameters, and keeps the truth in `GRIB_uvRelativeToGrid`. Only the `standard_name` was read.

**Fix.** On a curved grid, a file in which the two disagree is refused until the job sets `wind_along`. The winds are not simply turned, since a user who has turned them may have kept the flag.

**Cost.** Such a user must set `wind_along` too. `cdo -f nc copy` drops the flag, so its files cannot be told from true ones. That is ocean-40.

**Review.** An independent tester found the converse. Iris calls GRIB's winds `x_wind` and `y_wind` whatever the flag, and drops it. Winds that pointed east and north on a Lambert grid were turned, and ended 49 km off. On a curved grid, such a wind with Iris's attribute `GRIB_PARAM` is now refused until the job sets `wind_along` (`test_winds_of_a_map_that_iris_has_named`). Iris's files that are along the grid need that key too.
