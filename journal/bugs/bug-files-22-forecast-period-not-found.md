# files-22: a forecast's period is not found in a Zarr store that cannot be listed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_forecasts_period_is_found_in_a_store_that_cannot_be_listed`
- Found by: a developer, reading the code that finds the arrays of a store

**How it showed.** A store had a `forecast_period` that no `coordinates` attribute named, and no consolidated metadata. From a web server without index pages, its snapshots were dated by the forecast's start. From files they were right.

**Cause.** Such a store is asked for arrays of the usual names, which lacked this one, though the reader of times looks for it.

**Fix.** `forecast_period` and `forecast_reference_time` are asked for.

**Cost.** A few more requests for each store without consolidated metadata.
