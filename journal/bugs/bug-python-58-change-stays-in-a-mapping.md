# python-58: a change stays in a parameter that is a mapping but no dict

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_change_leaves_the_callers_parameter_alone_whatever_its_type`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** `changes` to a key within a `UserDict` or a `ChainMap` held for later runs too.

**Cause.** python-44's fix copied only dicts.

**Fix.** Whatever lies on the way to a changed key is copied.

**Cost.** None.
