# clients-33: a number's own operators are passed over, and `in` misses NaN

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_number_keeps_its_class`, `tests/system/test_python_language.py::test_nan_is_not_looked_for_in_vain`, `tests/system/test_python_language.py::test_numbers_of_other_classes_serve_where_their_own_operators_are_not_needed`
- Found by: a developer, comparing the compiler with Python

**How it showed.** A subclass of `float` lost its own `+` in a physics. `x in marks` was false for the very NaN that `marks` holds, where Python says true. This was a part of clients-29.

**Cause.** The compiler keeps only a number's value.

**Fix.** An operator or `abs` is refused where it would pass over a method of the number's class. `in` finds a constant NaN as Python does. If a particle's NaN meets a NaN in a tuple or a list, the job fails and names the line, since the answer depends on which object it is.

**Cost.** An own operator is refused even if it gives the usual value; write `float(x)`. `x in (math.nan, -99)` fails the job once `x` is NaN, where it was false; use `math.isnan`.
