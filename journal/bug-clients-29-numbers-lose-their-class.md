# clients-29: a number that is chosen per particle loses its class

- Class: wrong answer
- State: open
- Test: `tests/system/test_python_language.py::test_a_number_keeps_its_class` (expected to fail)
- Found by: a developer, comparing the compiler with Python

**How it showed.** `(NORTH, SOUTH)[p.id % 2] + p.x` lost the `+` of their subclass of `float`. So it is after an `if`, in a keyword, and with `+=` by `__iadd__`, a conversion such as `__float__`, or a subclass of one of numpy's types.

**Cause.** The compiler keeps only a number's value, as python-physics.md says.

**Fix.** None yet. clients-33 refuses the operator where the class is still known. To refuse the choice itself would refuse sound physics that never use that operator; the class would have to be carried through every table, branch and loop. Write a function. A like case is mended: a row of an `np.matrix` that was chosen per particle had one dimension, and is now refused (`test_a_row_of_a_matrix_is_not_taken_for_a_row_of_an_array`).

**Cost.** None.
