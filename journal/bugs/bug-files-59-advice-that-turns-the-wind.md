# files-59: the advice for a GRIB file on a map leaves its winds along the map

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_formats.py::test_the_refusal_of_a_rotated_grib_grid_says_whether_its_winds_must_be_turned`
- Found by: an independent tester of the clients and readers

**How it showed.** A file on HRRR's map was refused, with the advice to use `cdo remapbil`. In what that wrote, a due east wind took particles 57 km off their parallel in 216 km.

**Cause.** CDO regrids each component as a scalar. The advice did not look at `uvRelativeToGrid`.

**Fix.** If that is 1, the refusal says that the winds lie along the grid, that `remapbil` does not turn them, and what does. A file that was regridded wrongly cannot be told from a sound one, since global files have that flag too. That is ocean-40.

**Cost.** None.
