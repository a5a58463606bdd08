# clients-15: a DataFrame's index of release times is dropped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_tables_named_index_counts_as_a_column`
- Found by: a developer, following a lead of the review of the Python package

**How it showed.** After `set_index("time")`, all seeds were released at the start. An index named for a keyword was dropped likewise.

**Cause.** Only columns were looked at.

**Fix.** Each named level of the index counts as a column, as a Dataset's coordinate does, unless a column or an argument gives the same.

**Cost.** Whoever relied on that must drop the index, or give `time=`.
