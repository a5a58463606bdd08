# clients-37: a seed file's column `Time` is ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_a_column_that_is_the_time_but_for_its_capitals_is_not_ignored`
- Found by: an independent tester of the clients and readers

**How it showed.** All particles of a file headed `x,y,Time` started at once, though Python takes those times from the same table.

**Cause.** Only the physics' keywords were checked for other capitals.

**Fix.** Such a column is refused, unless there is a `time` too, or the physics takes it, or `release` gives the times.

**Cost.** A `Time` that was meant to be ignored must be dropped or renamed.
