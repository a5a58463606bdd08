# python-47: a named tuple's `count`, and a container's own `in`, differ from Python's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_field_of_a_named_tuple_is_not_taken_for_a_method_of_tuples`
- Found by: a developer, comparing the compiler with Python

**How it showed.** After `species = salt if test else dust`, `species.count == 0` was false for both. `p.x in band` ignored the
`__contains__` of `band`, a subclass of `tuple`, and so did a subclass of `dict`.

**Cause.** Named tuples become plain ones where paths meet, and `count` and `index` are methods of those. `in` always compared the elements.

**Fix.** Those two names of a plain tuple are refused, as every other is. A container's own `__contains__` is asked if the compiler knows
the value, and refused if it does not; `test_a_container_that_has_its_own_test_for_members_is_refused` covers that.

**Cost.** None.
