# python-52: a column `Mass` is still dropped if the physics is named by its file

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_nor_is_a_column_with_other_capitals_dropped_if_the_physics_is_a_file`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** `Cluster.submit`, `tw.reference` and a job's seed file gave every particle the default `mass`.

**Cause.** Python checked the names only if it had the physics as an object, and the program ignores a column that is no keyword.

**Fix.** The program refuses a column that differs only in capitals from a keyword that has no column. Single letters are left alone, as in python-45.

**Cost.** Such a column of a seed file must be renamed or dropped.
