# python-45: a column of seeds such as `Mass` is dropped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_column_that_is_a_keyword_but_for_its_capitals_is_not_dropped`
- Found by: a developer, attacking the fix of python-11

**How it showed.** With the columns `Lon`, `Lat` and `Mass`, the places were taken, and every particle had the default `mass`. `Diameter`
for `diameter` was refused.

**Cause.** A place's name may have capitals, and a keyword's may not. The search for a misspelt keyword counted a capital as a wrong letter,
which is too much in a short name.

**Fix.** A column that differs only in capitals from a keyword that has no column is refused, like any other near miss. Single letters are
left alone, since `R` and `r` often mean different things.

**Cost.** Such a column must be renamed or dropped.
