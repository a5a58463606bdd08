# guest-30: seeds with over 32 columns are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_seeds_may_have_many_columns`
- Found by: a developer, following a lead about seed files

**How it showed.** From Python, a table of seeds with 40 columns of numbers was refused for a C++ physics, even if that took no starting
values.

**Cause.** Python offers a C++ physics every column of numbers, and a row had room for 32.

**Fix.** A row may have 4,096. They are dropped if the physics' `seed` takes none, and a worker is sent no more rows at once than its
message holds.

**Cost.** None.
