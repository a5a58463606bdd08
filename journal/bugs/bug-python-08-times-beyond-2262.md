# python-08: times after 2262 or before 1678 become NaT

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_results.py::test_times_beyond_numpys_years_are_kept`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** In a run of centuries with any padded row, the later records had a position and no time.

**Cause.** Only the run's start decided whether numpy's dates would do.

**Fix.** Both ends decide. For an export of 0.4.0, the end is worked out from the number of records.

**Cost.** Exports have a new attribute, `tidewright_end`.
