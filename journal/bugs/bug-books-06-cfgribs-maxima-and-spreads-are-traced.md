# books-06: cfgrib's maxima and spreads are traced as wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_judged_values.py::test_only_listed_statistics_are_winds`
- Found by: a trial of a lead from an independent test

**How it showed.** GRIB files of a maximum over time, and of ECMWF's ensemble spread, are refused since [spec-03](bug-spec-03-a-statistic-of-the-wind-is-traced.md). Saved as NetCDF through cfgrib 0.9.15, both were traced, against P93. They had `GRIB_stepType = "max"` and `GRIB_dataType = "es"`. The script writes those attributes itself, since the tests do not install cfgrib.

After CDO, and for a spread that only `derivedForecast` marks, [no sign is left](../leads.md#settled).

**Cause.** Only the reader of GRIB asks `statistic_of` (src/dataset/grib/statistic.cpp). Nothing reads those two attributes.

**Fix.** `statistic_in_attributes` holds those two attributes, and `cell_methods`, against [lists of allowed values](../judging-values.md).
