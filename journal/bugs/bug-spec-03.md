# spec-03: statistics of the wind are traced as wind

- Class: wrong answer
- State: open
- Test: `tests/bugs/spec-03-grib-statistics-of-the-wind-are-traced.py`, expected to fail
- Found by: an independent test (spec)

**How it showed.** GRIB 2 fields that are no wind, but a statistic of it, are chosen and traced as the wind.

They have the wind's parameter, and section 4 says what they are: an ensemble's spread, a standard deviation in time, a probability,
or an analysis's error. ecCodes calls them all "u". Here they are the later snapshot of a series whose first is the wind.

Promises: P93, P320.

**Cause.** src/dataset/grib/eccodes_tasks.cpp, label_of() takes ecCodes' shortName for the whole meaning, whatever the product's template says.

**Fix.** None yet. The plan is to allow only listed values of each code that bears on place, time or meaning.
