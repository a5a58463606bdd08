# field-34: a sample table's dates and hemispheres are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_a_samples_other_columns_are_judged_by_their_values`
- Found by: an independent test of 0.16.0

**How it showed.** Dates under `sampled` were ignored, so each flask became a series. N and S under `side` were ignored, so a station at 3 S was sampled at 3 N. A seed file with either column is refused.

**Cause.** `check_unused` in `sample_table.cpp` judges only headings, and not values.

**Fix.** A table of samples goes through the seeds' `UnusedColumns`. Dates under a heading such as `established` are still ignored.

**Cost.** As in seed files, a column `flag` that holds only N and S must be renamed.
