# python-57: a whole starting value is rounded if it is an object, or has over 64 bits

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_whole_starting_value_is_not_rounded_whatever_holds_it`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** With `tag` = 2^60 + 1 in a column of objects, `tag % 10` was 6, and not 7.

**Cause.** Such columns were made floats, and the `int` keyword became a float with them.

**Fix.** A column of whole numbers stays whole if a double would round any. It is then refused for an `int`, as any other is.

**Cost.** None.
