# fifteenth-04: WRF's reversed grid is still traced backward

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py::test_wrfs_grid_that_was_turned_round_and_has_lost_its_angle`
- Found by: an independent test (fifteenth)

**How it showed.** WRF's grid had lost `COSALPHA`, and its rows and columns were reversed. With `XLONG` renamed to `lon`, or on a Mercator map far from `STAND_LON`, an eastward wind carried a particle 259 km west, against P93. 0.11.0 did so too.

**Cause.** `check_wrfs_map()` in src/dataset/audit/points.cpp needs the name `XLONG`. It also heeds only points within 80° of `STAND_LON`, though on a Mercator map x runs east everywhere.

**Fix.** `MAP_PROJ` and `STAND_LON` are sought in every NetCDF file or Zarr store whose winds lie along a mesh with no angle. On a Mercator map every point counts.

**Cost.** `submit` reads such a file's attributes once more.
