# clients-47: a GRIB wind at one height serves for particles at 10 m, though the file has `10u`

- Class: wrong answer
- State: open
- Test: `tests/system/test_formats.py::test_a_single_grib_height_does_not_serve_for_one_with_a_name_of_its_own` (expected to fail at 10 m)
- Found by: a developer, going through the limits of files-58

**How it showed.** A file had the wind at 10 and 300 m. With `u` and `v`, particles at `z = 10` went with the wind of 300 m.

**Cause.** ecCodes calls the lower one `10u`. So `u` has a single level, and there z is free.

**Fix.** files-58 tried joining such heights to a single level, and sound jobs were refused: `t` at 0 m took `2t`. Most files with a wind at one height have `10u` too, and jobs that mean that height give no `z`, or any. Name `10u` and `10v` as the wind, or fetch a second height, which has such seeds refused.

**Cost.** None.
