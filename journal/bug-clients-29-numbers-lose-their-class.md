# clients-29: a compiled number has neither its class nor its identity

- Class: wrong answer
- State: open
- Test: `tests/system/test_python_language.py::test_a_number_keeps_its_class_and_its_identity` (expected to fail)
- Found by: a developer, comparing the compiler with Python

**How it showed.** A subclass of `float` lost its own `+` in a physics. `x in marks` was false for the very NaN that `marks` holds, where Python says true.

**Cause.** The compiler keeps only a number's value, as python-physics.md says.

**Fix.** None yet. Identity cannot be kept; a subclass's own operators could be refused. Write a function, and use `math.isnan`. A like case is mended: a row of an `np.matrix` that was chosen per particle had one dimension, and is now refused (`test_a_row_of_a_matrix_is_not_taken_for_a_row_of_an_array`).

**Cost.** None.
