# tenth-03: going on fails for a zero that cannot be

- Class: other promise
- State: open
- Test: `tests/bugs/tenth-03-going-on-fails-for-a-zero-that-cannot-be.py`, expected to fail
- Found by: an independent test (tenth)

**How it showed.** A step kept a radius at `max(1, ...)`, and divided by `r * r`. A job that went on from it failed. In 0.11.0 it gave the bits of one run.

Promises: P73, P87.

**Cause.** Since the fix of rest-04, `as_brought()` in python/tidewright/language/keyword_marks.py forbids every whole number if a product of the keyword is a divisor. A square has no minus zero.
