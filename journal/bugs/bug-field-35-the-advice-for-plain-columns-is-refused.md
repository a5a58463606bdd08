# field-35: the advice for soundings without kernels is refused

- Class: other promise
- State: open
- Test: `tests/bugs/field-35-the-advice-for-plain-columns-is-refused.py`
- Found by: an independent test of 0.16.0

**How it showed.** A refusal advised `sigma = [0, 1]`, and the job was then refused for lack of kernel columns. It works with `kernel = [1, 1]` as well, which neither message says.

**Cause.** `check_kernel_columns` wants a column for each level whenever the job has no `kernel`.

**Why it is open.** No fix has been tried.
