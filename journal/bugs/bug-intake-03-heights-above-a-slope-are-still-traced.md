# intake-03: an upward wind on heights above a slope is still traced

- Class: wrong answer
- State: open
- Test: `tests/bugs/intake-03-heights-above-a-slope-are-still-traced.py`, expected to fail
- Found by: an independent test (intake)

**How it showed.** Air that keeps 500 m above a slope ended at 1,364 m, as in client-02, though the ground was in the file of the wind. The levels were a `height` whose comment mentions the sea level, a "height a.g.l." or a `height_above_ground`; or the ground was a `surface_geopotential`, `HGT_surface` or `ground_level_altitude`.

Promises: P93, P103.

**Cause.** Since the fix of sixth-04, `datum_of()` in src/dataset/cf/datum.cpp lets a comment overrule the standard name. In src/dataset/audit/audit.cpp, `check_slopes()` ignores `Datum::ground` for its own shorter list, and `is_the_ground()` lacks those names.
