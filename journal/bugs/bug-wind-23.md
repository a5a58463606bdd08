# wind-23: a map given by `proj4` or `crs_wkt` is taken for flat

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-23-a-map-is-taken-for-flat.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Eastward and northward winds lie on projection_x_coordinate and projection_y_coordinate. The projection is in the file, but as its attribute `proj4`,
or as the crs_wkt of a `spatial_ref` among the wind's coordinates. The map is silently taken for flat, with "eastward" along x, here 17° off.
With a grid_mapping that cannot be read, the same job is refused until it says projection = "ignore".

Promises: P93, P104, P320.

**Cause.** src/dataset/cf/curved.cpp, find_mapping() knows only `grid_mapping`, and arrays with a grid_mapping_name or a pole.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
