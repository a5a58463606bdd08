# wind-04: after CDO, forecasts' starts pass for valid times

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-04-forecast-starts-pass-for-valid-times-after-cdo.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A series of 24-hour forecasts, as cfgrib and xarray write it, is read rightly. After any CDO command, here `sellonlatbox`, every wind
is used a day early. CDO drops `step` and `valid_time`, and gives the starts the standard_name "time".
The file still says long_name = "initial time of forecast" and GRIB_dataType = "fc". With those two and no standard_name it is refused.

Promises: P92, P93, P318 ("A snapshot is dated by when it is valid").

**Cause.** src/dataset/cf/times.cpp, is_start() and is_surely_valid_time(): a standard_name ends the inquiry, even in a file of CDO, which
writes "time" on any time axis. says_forecast() is then never asked.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
