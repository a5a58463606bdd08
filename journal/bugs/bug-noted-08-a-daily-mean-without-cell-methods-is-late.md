# noted-08: a daily mean without `cell_methods` is half a day late

- Class: wrong answer
- State: open
- Test: `tests/bugs/noted-08-a-daily-mean-without-cell-methods-is-late.py`
- Found by: a reading of the journal of 0.16.0

**How it showed.** Each time's bounds were the day before it, and the `long_name` said "daily mean". The wind was dated by its labels, with no word (P93).

**Cause.** Only `cell_methods`, NCEP's `statistic`, or GRIB's and THREDDS's marks make a variable a mean.

**Why it is open.** No fix has been tried.
