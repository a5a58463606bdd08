# field-35: the advice for soundings without kernels is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_a_column_needs_no_kernel`
- Found by: an independent test of 0.16.0

**How it showed.** A refusal advised `sigma = [0, 1]`, and the job was then refused for lack of kernel columns. It works with `kernel = [1, 1]` as well, which neither message says.

**Cause.** `check_kernel_columns` wants a column for each level whenever the job has no `kernel`.

**Fix.** The kernel is 1 if nothing gives one, as the manual says. A table with a numbered column for each level, or one named like a kernel, is still refused.

**Cost.** None.
