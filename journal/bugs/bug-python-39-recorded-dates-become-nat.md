# python-39: a recorded date beyond numpy's years becomes NaT

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_results.py::test_recorded_dates_beyond_numpys_years_stay_numbers`
- Found by: a developer, attacking the fix of python-08

**How it showed.** A keyword in `seconds since 1970-01-01` with a value of 1e10, or of infinity, was NaT in Python. The export was right.

**Cause.** Only the run's own times decided whether numpy's dates would do, and xarray decodes every variable with such units.

**Fix.** Such a variable stays numbers. It is searched as whole numbers are (science-25), and a lazy one raises an error if such a value
turns up later.

**Cost.** A lazy result with recorded dates reads as much when it is opened as one with 64-bit integers.
