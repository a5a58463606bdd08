# files-68: a dimension in an unknown unit of time is taken for levels

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_dimension_that_counts_time_is_not_taken_for_levels`
- Found by: an independent tester of the fix of files-65

**Closed.** A dimension is z only on evidence, or by `levels` ([why](../levels-on-evidence.md)). What follows describes 0.8.0.

**How it showed.** A wind had x, y, time and one more dimension, with nothing to say what it is, in units of `a`, for years. It was traced as z.

**Cause.** A dimension that is left over takes the role that is left over, and levels may have any units.

**Fix.** files-65 refuses a list of words for times, which testers outran twice. To refuse every unknown unit would refuse sound levels, such as those of density or of a model's own coordinate.

**Cost.** Select one value of such a dimension first. `describe` shows what was taken for z.
