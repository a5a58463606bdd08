# wind-18: interpolated map winds pass for eastward

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_winds_along_a_map_that_were_interpolated_off_it`
- Found by: an independent test (wind)

**How it showed.** After xarray's `interp`, `x_wind` was traced as eastward, 17 degrees off.

**Cause.** Only a regridder's mark showed that a wind had left its grid.

**Fix.** A map's `grid_mapping`, or its x for each point, shows that too.

**Cost.** Such files need `wind_along = "east and north"`, once they are turned.
