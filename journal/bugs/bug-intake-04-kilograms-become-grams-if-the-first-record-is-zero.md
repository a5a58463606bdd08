# intake-04: kilograms become grams if the first record is zero

- Class: wrong answer
- State: open
- Test: `tests/bugs/intake-04-kilograms-become-grams-if-the-first-record-is-zero.py`, expected to fail
- Found by: an independent test (intake)

**How it showed.** A physics had its mass in grams, and recorded 0 until the particle was ten minutes old. A release of 2 kg was then recorded as 2 g. Without that switch the job is refused.

Promises: P86, P312.

**Cause.** Since the fix of sixth-05, `check_released_mass()` in src/physics/seeds/released_mass.cpp accepts any mass whose first record is the same for twice the release.
