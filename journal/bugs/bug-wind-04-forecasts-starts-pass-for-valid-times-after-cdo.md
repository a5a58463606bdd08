# wind-04: forecasts' starts pass for valid times after CDO

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_starts_of_forecasts_that_cdo_calls_times`
- Found by: an independent test (wind)

**How it showed.** After any CDO command, cfgrib's 24-hour forecasts were used a day early.

**Cause.** CDO drops `step`, and writes the standard_name "time" on the starts. That name ended the inquiry.

**Fix.** `check_not_starts` holds the chosen time against its own name and long_name, if the variable is a forecast or has a step that is not 0.

**Cost.** Such a file is refused until `time_coordinate` names its time, even if its step was 0: CDO left nothing to show that.
