# files-58: GRIB winds lose their levels at 100 and 200 m

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_formats.py::test_grib_heights_at_which_the_wind_has_other_names`
- Found by: an independent tester of the clients and readers

**How it showed.** With winds on heights above the ground, as AROME has them, `u` and `v` were interpolated across 100 and 200 m. Particles in a jet there went 108 km and not 324.

**Cause.** ecCodes calls those fields `100u` and `200u`, and fields are grouped by name.

**Fix.** ecCodes is also asked what a field would be called at another height. It is then a level of that variable too, if it is on its grid, at one of its times, and above its lowest level. Files that hold only such levels are joined to the others. Lower ones stay apart, since `10u` and `2t` lie at heights that a job's other variables lack.

**Cost.** Such jobs have other levels and other bits. A wind at 80 m beside `100u` now has two levels, so its seeds need a `z`. One whose `100u` lacks some of its times is refused. On heights, `submit` reads the headers twice if a file has none of the job's variables.

**Review.** An independent tester found three holes. Each has a test beside the first.

- `t` at 0 m took `2t` as a second level, and was refused, though 0.6.0 read it. `u` at 300 m did not take `100u` and `200u`, so it served for them. Now a variable with a single level takes all named heights above 10 m, and no others. So a wind at 300 m beside `100u` needs a `z` too. A scalar at one height beside such a name, as `ws` beside `100si`, has both levels, and is refused unless the wind has the same. `grib_copy -w` can keep one.
- A file with `100u` was not joined to the others if it held a scalar that the job read. Now the headers are read twice if any file lacks a horizontal wind.

A later test found that `u` at 2 m took `100u`, but not the `10u` between them. Now a single level that is joined by any takes all named heights above it (`test_10u_is_a_level_between_a_single_grib_height_and_100u`). Such a job is refused if `10u` lacks some of its times.

A single height beside `10u` alone is clients-47.
