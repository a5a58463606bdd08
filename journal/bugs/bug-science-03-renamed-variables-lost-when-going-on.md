# science-03: going on from an export loses the variables that it renamed (also python-12)

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_every_value_comes_back_exactly_or_is_refused`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** `status`, `PM2.5` and `δ13C` started again at their defaults. From a Dataset, a keyword whose units are a date's came back as other numbers.

**Cause.** The export's names were taken for the recorded ones. Dates were written again in units of xarray's choice.

**Fix.** The `long_name` is taken wherever the export's renaming leads from it to the variable's name, so exports of 0.4.0 work too. Dates go back into their own units (`test_keywords_come_back_from_a_dataset`).

**Cost.** None.

**Mended after review.** A keyword in days, which xarray had decoded into durations, came back in nanoseconds. It now goes back into its own units too (`test_a_keyword_that_xarray_made_a_duration_comes_back_in_its_units`). A Dataset holds dates and durations to the nanosecond; an export is exact.

**Review.** An independent review tried keywords that are whole numbers, truths, NaN, dates and durations, through a Dataset.
