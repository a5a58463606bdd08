# step-10: a helper gets another function's defaults

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_number_is_of_the_type_that_python_gives_it`
- Found by: an independent test (step)

**How it showed.** A decorator set `__signature__` on its wrapper, which was then compiled with the defaults of what it wrapped.

**Cause.** `inspect.signature` honours that attribute, and a call does not.

**Fix.** `language/calls.py` binds by the function's code and its own defaults. It also follows an object's `__call__` as Python does.

**Cost.** A keyword argument that is given twice through `**` is refused, as in Python.
