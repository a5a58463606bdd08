# hunch-04: `plot` took names for formulas

- Class: other promise
- State: fixed
- Test: `tests/system/test_plot.py::test_a_name_with_dollar_signs_is_no_formula`
- Found by: an independent test of 0.16.0

**How it showed.** A job or station with two dollar signs in its name ended `plot` in a traceback.

**Cause.** matplotlib parses such text as mathematics.

**Fix.** `plot()` turns that off for each text of the finished figure, except matplotlib's own tick labels.

**Cost.** None.
