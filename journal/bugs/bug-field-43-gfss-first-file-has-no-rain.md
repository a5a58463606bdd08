# field-43: a GFS forecast is refused since its first file has no rain

- Class: other promise
- State: fixed
- Test: `tests/system/test_rain_meanings.py::test_a_forecast_needs_no_sum_at_its_start`
- Found by: an independent test of 0.16.0

**How it showed.** The file for hour 0 has no sums. A job with `rain = "tp"` was told to add a file that does not exist, though that sum is never used.

**Cause.** Every variable must have every snapshot, even a sum at the first time of the series.

**Fix.** Under `"atmosphere"`, a sum or mean may lack the first snapshot, if its next period covers the time between by the files' own account. That record then holds the place, and is never read there.

**Left.** A physics of one's own could read that snapshot, and so could a key under `periods`. Those jobs are still refused, now with advice that can be followed.

**Cost.** None.
