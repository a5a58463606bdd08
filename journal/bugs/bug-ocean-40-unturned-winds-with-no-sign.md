# ocean-40: winds along a map that keep no sign of it are traced as east and north

Closed in 0.9.0 by [the rule of evidence](../evidence-not-guesses.md). CDO's files on maps need `wind_along`, and so do a rotated grid's winds under `projection = "ignore"`.
Winds regridded with no sign left are taken on trust. The rest of this entry is as of 0.8.0.

- Class: wrong answer
- State: fixed, but for input that is taken on trust
- Test: `tests/system/test_wind_direction.py::test_cdos_eastward_wind_on_a_map_may_lie_along_it`, `tests/system/test_wind_direction.py::test_on_trust_winds_that_cdo_regridded_from_a_map`, `tests/system/test_ocean_refused.py::test_to_ignore_the_projection_turns_no_regridded_wind`
- Found by: independent testers, as the limits of ocean-37, ocean-39 and files-59

**How it showed.** GRIB on HRRR's map went through `cdo -f nc copy` or `cdo remapbil`. A wind due east then took particles about 50 km off their parallel in 216 km. So do regridded winds of a rotated grid, if the job has `projection = "ignore"`.

**Cause.** CDO does not turn the winds, and calls them `eastward_wind`. Its NetCDF has no `uvRelativeToGrid`. Its regridded GRIB may have the flag, but so do sound global files. Any regridding that drops the attributes does the same. With `projection = "ignore"`, axes in degrees may be a rotated grid's own, so its attributes are not heeded.

**Fix.** None is possible: a sound file of another wind may be the same in every byte. The other signs are heeded (ocean-37, ocean-39), and the refusal of GRIB on a map warns of this (files-59). Look at the GRIB's `uvRelativeToGrid`. If it is 1, set `wind_along = "grid"` on the map's own grid, or turn the winds before they are regridded.

**Cost.** None.
