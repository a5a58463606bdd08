# wind-02: GRIB that lacks a message loses its vertical wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_a_vertical_wind_that_lacks_messages_is_not_left_out`
- Found by: an independent test (wind)

**How it showed.** A download that stopped one `wz` early was traced with two winds.

**Cause.** A flawed parameter had no header, so nothing showed that it had levels, or was a speed.

**Fix.** It keeps its names, units and levels. A vertical wind that has only one of the wind's levels is asked about too.

**Cost.** Such files are newly refused unless `wind` is given.
