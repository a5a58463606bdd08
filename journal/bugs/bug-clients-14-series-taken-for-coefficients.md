# clients-14: a series in time is taken for the coefficients of hybrid levels

- Class: other promise
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_series_as_long_as_the_levels_is_not_their_coefficients`
- Found by: a developer, following a lead of the review of the Python package

**How it showed.** A file with four heights, four times and a variable `a` on `time` was refused as hybrid.

**Cause.** Any dimension as long as the levels, or one longer, was taken for theirs.

**Fix.** The wind's other dimensions are not.

**Cost.** None.
