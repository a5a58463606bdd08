# python-13: `submit` and `reference` ignore seed columns that `trace` passes on

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_job_with_a_physics_file_gets_the_seeds_starting_values`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** With a C++ physics, masses of 7 and 9 became 1 and 1. With a `.py` file whose keyword is `depth`, that column became z.

**Cause.** They had their own code, which set no `particles.values`, and did not know a file's keywords.

**Fix.** All three share `starting_values`, which takes structured arrays too. A job's own `values` stands. A `.py` file is asked for its
keywords if a column's name could mean either.

**Cost.** In that last case the file runs twice. The limit of 32 starting values now applies to these calls; `particles.values` chooses
among more.

**Review.** An independent review tried columns with odd names, infinities, large and missing integers, and 40 columns, which are refused as the cost says.
