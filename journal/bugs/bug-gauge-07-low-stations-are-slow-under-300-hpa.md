# gauge-07: low stations are slow to check if the levels end at 300 hPa

- Class: other promise
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_low_stations_under_a_low_top_cost_little_more`
- Found by: an independent test

**How it showed.** A job of 20 members with 96,000 rows of stations at 100 m took 9.3 s of processor time on levels up to 300 hPa, and 0.4 s on levels up to 200 hPa (P536). The time goes by before any tracing.
0.16.0 takes 0.5 s.

**Cause.** `height_min` is 0 for such a top, so every row is in doubt. `check_stations` (src/physics/seeds/station_check.cpp) tries 19 points of each, at two times, in every member and window, on one thread.

**Fix.** A brick of the ground passes all its low rows at once, by its least pressure. A field on heights with a top under 10.6 km still has each row looked at.
