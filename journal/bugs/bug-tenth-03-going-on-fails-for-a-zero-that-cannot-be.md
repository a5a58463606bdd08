# tenth-03: going on fails for a zero that cannot be

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_going_on_keeps_the_type_that_a_step_left`
- Found by: an independent test (tenth)

**How it showed.** A step kept a radius at `max(1, ...)`, and divided by `r * r`. A job that went on from it failed. In 0.11.0 it gave the bits of one run.

Promises: P73, P87.

**Cause.** Since the fix of rest-04, `as_brought()` in python/tidewright/language/keyword_marks.py forbids every whole number if a product of the keyword is a divisor. A square has no minus zero.

**Fix.** Divisors no longer count. Letting squares pass would not do: `2 * r**3` is as sound, and so is a division under `if r > 0`, even when a 0 is brought.

**Cost.** rest-04 is open again for a step that does divide by such a zero.
