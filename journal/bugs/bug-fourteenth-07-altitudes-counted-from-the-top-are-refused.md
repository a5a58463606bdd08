# fourteenth-07: altitudes counted from the top are refused

- Class: other promise
- State: open
- Test: `tests/bugs/fourteenth-07-altitudes-counted-from-the-top-are-refused.py`, expected to fail
- Found by: an independent test (fourteenth)

**How it showed.** A `height` with the comment "counted from the top, in metres above sea level", or "height of each layer's top above sea level", was refused over hills. The first remedy in the message would give a wrong answer. Before the fix of intake-03 it was traced rightly.

Promises: P93, P103.

**Cause.** `places_something_else()` in src/dataset/cf/datum.cpp takes any "top" before the sea for the model's, but for five phrases (eleventh-04).
