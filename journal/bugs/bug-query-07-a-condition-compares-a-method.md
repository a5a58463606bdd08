# query-07: a condition compares a method

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_a_method_is_not_compared_in_place_of_a_variable`
- Found by: an independent test (query)

**How it showed.** With a recorded `first`, `p.first == 1` found nothing.

**Cause.** The name gave the record's own property, and the compiler folded the comparison to a constant.

**Fix.** Such an object refuses to be compared or tested, and names `p.recorded`. `p.first.x` and `p.history(...)` still work.

**Cost.** None.
