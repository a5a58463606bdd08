# spec-03: a statistic of the wind is traced as wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grib_codes.py::test_a_statistic_of_the_wind_is_not_the_wind`
- Found by: an independent test (spec)

**How it showed.** An ensemble's spread, a deviation, a probability or an error was traced, even in a series with the wind.

**Cause.** ecCodes calls them all `u`.

**Fix.** `grib/statistic.cpp` lists the codes, in eight keys, of a value or its mean. Anything else is passed over where the value is there too, which also mends wind-31's case of HRRR. Otherwise it serves only as a scalar.

**Cost.** Such winds are newly refused, also under a centre's own code that is not listed. `grib_set` mends a wrong key. A scalar that is a value in one file and a spread in another is not noticed.
