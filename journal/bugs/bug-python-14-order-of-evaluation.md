# python-14: two orders of evaluation are not Python's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_expressions_are_worked_out_as_and_when_python_would`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `zip` of two lists of draws swapped them. A generator after `for ... in` ran to its end first, even past a `break`.

**Cause.** `zip`'s first argument was compiled last, and every generator was made a list.

**Fix.** Arguments are compiled in order. A generator's items are compiled as the loop, `zip` or `enumerate` asks for them, with its
variables apart from the function's.

**Cost.** Such physics get other bits.

**A hole in that fix.** In `[k for k in (k * j for j in ...)]`, the inner generator could not see the function's `k`, so sound code was refused.
The outermost iterable is now advanced in the function's scope.

**Review.** An independent review tried nested generators, and `break`, `continue`, `return` and branches around them, against plain Python.
