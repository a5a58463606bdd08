# python-43: `debug` rounds a whole starting value above 2^53

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_whole_starting_value_is_never_rounded`
- Found by: a developer, attacking the fix of python-32

**How it showed.** An `int` keyword that was given 2^60 + 1 started at 2^60. The compiled physics refuses it.

**Cause.** Starting values travel as doubles, and only the compiled program checked their size.

**Fix.** `debug` refuses seeds that a double would round, for a keyword that is an `int`.

**Cost.** None.
