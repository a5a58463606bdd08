# files-64: a GRIB 2 message with several time ranges is dated by the innermost

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_grib_message_with_several_time_ranges_is_dated_by_the_outermost_that_runs_along_the_forecast`
- Found by: an independent tester of the clients

**How it showed.** A mean over 240 hours of means over 6 hours was dated 6 hours into the forecast.

**Cause.** Asked for one value of a key that a message has several times, ecCodes gives the last.

**Fix.** The step ends with the outermost range that runs along the forecast (`typeOfTimeIncrement` 2), as ecCodes's own `endStep` does.

**Cost.** A message with several ranges, none of which runs along the forecast, is refused. It has no one time.
