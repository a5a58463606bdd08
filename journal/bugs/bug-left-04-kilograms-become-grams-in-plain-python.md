# left-04: kilograms become grams with `plain=True`

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-04-kilograms-become-grams-in-plain-python.py`
- Found by: a test of what the fix of [intake-04](bug-intake-04-kilograms-become-grams-if-the-first-record-is-zero.md) leaves

**How it showed.** A physics had its mass in grams, and recorded 0 at first. With `plain=True`, a release of 2 kg was recorded as 2 g, against P86 and P312. Compiled, the job is refused.

**Cause.** `masses_kept()` (src/physics/seeds/released_mass.cpp) looks for the mass in the State, which plain Python keeps to itself.
