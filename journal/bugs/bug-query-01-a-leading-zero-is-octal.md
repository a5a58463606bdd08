# query-01: a leading zero is octal

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_a_leading_zero_is_not_octal`
- Found by: an independent test (query)

**How it showed.** `export --member 010` wrote member 8.

**Cause.** CLI11 converts integers with base 0.

**Fix.** `read_values_as_typed()` strips leading zeros from every whole number and size, in every command.

**Cost.** None.
