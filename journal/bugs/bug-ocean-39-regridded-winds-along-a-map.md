# ocean-39: winds along a map pass as east and north once they are regridded or cut

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_refused.py::test_winds_along_a_map_that_have_been_regridded`, `tests/system/test_ocean_refused.py::test_winds_of_a_map_that_have_lost_gribs_flag`
- Found by: an independent tester of ocean-37's fix

**How it showed.** HRRR's winds, read by cfgrib and regridded by xarray, carried a particle 49 km south in 216 km due east. So did a region that CDO had cut from cfgrib's file.

**Cause.** `GRIB_uvRelativeToGrid` was heeded only on a curved grid. CDO drops it. Both files still named the map in `GRIB_gridType`.

**Fix.** Winds whose `GRIB_gridType` is a map or a rotated grid are in doubt on any grid, unless the flag is there and is 0. On longitudes and latitudes the map's angles are lost, so only `wind_along = "east and north"` is taken, and the refusal says to turn them first.

**Cost.** Winds with those attributes that do point east and north need that key. Files with no sign are ocean-40.

**Review.** An independent tester regridded such winds to 2-D longitudes and latitudes. The refusal advised `wind_along = "grid"`, which traced them 49 km off. It now says that this holds only on the GRIB's own points. The program does not check that.

`projection = "ignore"` also skipped the check. It now does so only for a rotated grid, whose own axes are in degrees (`test_to_ignore_the_projection_turns_no_regridded_wind`). That case is left to ocean-40.
