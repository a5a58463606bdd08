# noted-08: a daily mean without `cell_methods` is half a day late

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_a_mean_that_is_declared_only_in_words_is_in_doubt`
- Found by: a reading of the journal of 0.16.0

**How it showed.** Each time's bounds were the day before it, and the `long_name` said "daily mean". The wind was dated by its labels, with no word (P93).

**Cause.** Only `cell_methods`, NCEP's `statistic`, or GRIB's and THREDDS's marks make a variable a mean.

**Fix.** A variable whose description calls it a mean over time, and whose labels are an end of their bounds, is refused until `time_coordinate` names the bounds or the labels. "Ensemble mean" and the like do not count, nor does anything beside `cell_methods` for time.

**Cost.** Such files need that key.
