# python-15: the second lambda on a line is compiled as the first

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_lambdas_on_one_line_are_told_apart`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `f = lambda x: x + 1; g = lambda x: x * 100` gave `g(3) == 4`.

**Cause.** A lambda was known by its line, and others on it were looked for only within one statement.

**Fix.** All on the line are found, and told apart by the columns of their instructions.

**Cost.** None.

**Review.** An independent review tried lambdas that differ only in a default or a constant, span lines, or follow wide characters.
