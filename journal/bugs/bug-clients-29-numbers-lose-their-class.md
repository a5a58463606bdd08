# clients-29: a number that is chosen per particle loses its class

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_number_keeps_its_class`, `tests/system/test_python_language.py::test_a_number_that_is_chosen_per_particle_loses_no_method`, `tests/system/test_python_language.py::test_a_constant_loses_no_method`, `tests/system/test_python_language.py::test_a_method_that_python_would_not_call_is_no_obstacle`, `tests/system/test_python_language.py::test_a_flag_is_not_inverted_as_an_integer`
- Found by: a developer, comparing the compiler with Python

**How it showed.** `(NORTH, SOUTH)[p.id % 2] + p.x` lost the `+` of their subclass of `float`. So it was after an `if`, in a keyword, and with `+=` by `__iadd__`, a conversion such as `__float__`, or a subclass of one of numpy's types. `~` of a flag that was chosen per particle was an integer's.

**Cause.** The compiler keeps only a number's value.

**Fix.** Each value also carries the names of the methods that its class may have of its own, through every table, branch, loop and keyword. An operator or a function that would call one of those is refused. The choice itself is not, nor is any other use. Functions that take only a number's value no longer call its operators: `math.radians` called a constant's own `*`. A like case was mended before: a row of an `np.matrix` that was chosen per particle had one dimension, and is now refused (`test_a_row_of_a_matrix_is_not_taken_for_a_row_of_an_array`).

**Cost.** Such a method is refused even if it gives the usual value, or if the particles that come that way never hold such a number. A chosen number whose `__float__` gives another value is refused by the functions of `math` and numpy too. Call a function, or use `float(...)` where the number is defined.
