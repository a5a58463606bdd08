# python-11: seeds given as xarray objects get each other's values

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_seeds_are_paired_by_their_dimensions_and_labels`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** With x and y on (i, j) and mass on (j, i), six of nine particles got another's mass.

**Cause.** The bare values were flattened.

**Fix.** Arrays are transposed by the names of their dimensions. Dimensions that cannot be matched are refused, and so are labels in
different orders, of pandas too.

**Cost.** None.
