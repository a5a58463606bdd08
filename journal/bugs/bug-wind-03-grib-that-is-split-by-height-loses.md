# wind-03: GRIB that is split by height loses its vertical wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_grib_that_is_split_by_height_keeps_its_vertical_wind`
- Found by: an independent test (wind)

**How it showed.** With a file for each message, `wz` was left out.

**Cause.** Each file was judged alone, and one height is no levels.

**Fix.** The levels of all files are joined before the wind is chosen, those of `100u` among them.

**Cost.** None.
