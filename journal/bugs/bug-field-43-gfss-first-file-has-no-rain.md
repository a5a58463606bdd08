# field-43: a GFS forecast is refused since its first file has no rain

- Class: other promise
- State: open
- Test: `tests/bugs/field-43-gfss-first-file-has-no-rain.py`
- Found by: an independent test of 0.16.0

**How it showed.** The file for hour 0 has no sums. A job with `rain = "tp"` was told to add a file that does not exist, though that sum is never used.

**Cause.** Every variable must have every snapshot, even a sum at the first time of the series.

**Why it is open.** No fix has been tried.
