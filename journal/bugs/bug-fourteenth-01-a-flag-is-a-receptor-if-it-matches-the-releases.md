# fourteenth-01: a flag is taken for a receptor if it matches the releases' numbers

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourteenth-01-a-flag-is-a-receptor-if-it-matches-the-releases.py`, expected to fail
- Found by: an independent test (fourteenth)

**How it showed.** A C++ physics split a footprint by a flag for land, which steps set only near the ground. With a release at sea listed before one over land, the parts were 1 and 1, not 0.8 and 0.2. In the other order the export asks for `class_is`. Before the fix of rest-01 both were right.

Promises: P66, P189, P285.

**Cause.** `kind_of_steady_classes()` in src/export/footprint.cpp does not ask about a carried class whose values equal the releases' numbers. `mark_worked_out_classes()` has seen that it follows the place, but leaves a carried class unmarked. The fix of tenth-01 missed this path.
