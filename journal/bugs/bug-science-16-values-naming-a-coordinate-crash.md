# science-16: `particles.values` that names a coordinate crashes the client

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_a_coordinate_may_be_a_starting_value_too`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** SIGSEGV, with `values = ["z"]`.

**Cause.** The reader filled only the first of two places that asked for one column.

**Fix.** Cells are looked up by their column, so a coordinate may be a starting value too.

**Cost.** None.
