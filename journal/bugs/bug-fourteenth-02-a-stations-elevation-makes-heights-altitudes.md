# fourteenth-02: a station's elevation makes heights altitudes

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourteenth-02-a-stations-elevation-makes-heights-altitudes.py`, expected to fail
- Found by: an independent test (fourteenth)

**How it showed.** A `height` had the comment "Site: Lindenberg; elevation: 98 m above sea level", or "elevation above sea level of the station: 120 m". Air that keeps 500 m above a slope ended at 1,364 m, though the ground was in the file.

Promises: P93, P103.

**Cause.** Since the fix of eleventh-04, `places_something_else()` in src/dataset/cf/datum.cpp heeds "top", "site" and "station" only before the sea, and in the same clause.
