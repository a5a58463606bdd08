# wind-18: regridded winds along a map pass for east and north

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-18-interpolated-map-winds-pass-for-east.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Winds along a Lambert map are put on longitudes and latitudes with xarray's `interp`, which turns nothing. They keep the standard_names
x_wind and y_wind, and their grid_mapping still names the Lambert map in the file. They are traced as east and north, here 17° off.
docs/on-trust.md says that regridded winds cannot be noticed, but these say which map they lie along.

Promises: P93, P104, P320.

**Cause.** src/dataset/cf/direction.cpp, sign_of_another_grid() needs a regridder's mark or a known model, and does not look at the grid_mapping.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
