# science-19: whole numbers above 2^53 are rounded when a job goes on

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_every_value_comes_back_exactly_or_is_refused`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** Three different tags all became the same.

**Cause.** Starting values are doubles.

**Fix.** A variable with a value that no double holds is marked, and the job is refused if its physics takes that variable up. One that does not is traced as before.

**Cost.** None.
