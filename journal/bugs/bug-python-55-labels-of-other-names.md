# python-55: seeds get each other's values if their labels have different names

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_tables_labels_are_compared_with_those_of_any_dimension`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** A table's index had no name, and `mass` had the same labels along `site`, in another order. The masses were swapped.

**Cause.** Only labels of one name were compared, and only with the first column that had any.

**Fix.** pandas' labels are compared with all others. Different orders are refused.

**Cost.** None.

**Review.** An independent tester found that this fix made a MultiIndex beside plain labels raise pandas' `ValueError`, and refused the labels 0, 1, 0, 1 beside 0, 1, 2, 3. Labels are now compared flat, and are a reordering only if each set holds the other (`tests/system/test_trace_arguments.py::test_labels_that_are_no_reordering_of_each_other_are_paired_by_their_places`).

**Review.** A second tester found that the same labels as pandas' nullable integers were refused. They are now compared one by one.
