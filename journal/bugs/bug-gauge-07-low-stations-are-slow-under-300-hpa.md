# gauge-07: low stations are slow to check if the levels end at 300 hPa

- Class: other promise
- State: open
- Test: `tests/bugs/gauge-07-low-stations-are-slow-under-300-hpa.py`
- Found by: an independent test

**How it showed.** A job of 20 members with 96,000 rows of stations at 100 m took 9.3 s of processor time on levels up to 300 hPa, and 0.4 s on levels up to 200 hPa (P536). The time goes by before any tracing.
0.16.0 takes 0.5 s.

**Cause.** `height_min` is 0 for such a top, so every row is in doubt. `check_stations` (src/physics/seeds/station_check.cpp) tries 19 points of each, at two times, in every member and window, on one thread.

**What might mend it.** Pass a whole brick of the ground by its least pressure.
