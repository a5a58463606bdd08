# clients-36: the marks of a Dataset's boundary layer are taken for values

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_the_limits_hold_of_a_variable_that_a_built_in_physics_reads`
- Found by: an independent tester of the clients and readers

**How it showed.** With the built-in `atmosphere`, a `blh` of 9999, beyond its `valid_range`, mixed particles through 10 km. By the file's path they ended as `missing_data`.

**Cause.** The program adds the variables of `boundary_layer`, `cape` and `cloud_top` by itself. Python did not know that they are read, and dropped their limits without applying them.

**Fix.** Python counts them among the scalars.

**Cost.** None.
