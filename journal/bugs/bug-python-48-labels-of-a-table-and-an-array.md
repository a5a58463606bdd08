# python-48: seeds in a table get each other's values from an xarray array

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_the_labels_of_a_table_are_compared_with_those_of_a_dimension_of_their_name`
- Found by: a developer, attacking the fix of python-11

**How it showed.** With a DataFrame whose index is `site`, and `mass` along `site` in another order, the masses were paired by their places.

**Cause.** The labels of pandas were compared only with those of a dimension named `index`.

**Fix.** They are also compared with those of their own name, and different orders are refused.

**Cost.** None.
