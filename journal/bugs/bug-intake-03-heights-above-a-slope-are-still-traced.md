# intake-03: an upward wind on heights above a slope is still traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_a_slope_in_a_file_that_is_only_listed`
- Found by: an independent test (intake)

**How it showed.** Air that keeps 500 m above a slope ended at 1,364 m, as in client-02, though the ground was in the file of the wind. The levels were a `height` whose comment mentions the sea level, a "height a.g.l." or a `height_above_ground`; or the ground was a `surface_geopotential`, `HGT_surface` or `ground_level_altitude`.

Promises: P93, P103.

**Cause.** Since the fix of sixth-04, `datum_of()` in src/dataset/cf/datum.cpp lets a comment overrule the standard name. In src/dataset/audit/audit.cpp, `check_slopes()` ignores `Datum::ground` for its own shorter list, and `is_the_ground()` lacks those names.

**Fix.** The check heeds the levels' datum, and knows those grounds. A comment that speaks of a top, a site or a station no longer makes a height an altitude.

**Cost.** Those jobs are refused as in client-02. Other comments that mention sea level still decide.
