# intake-04: kilograms become grams if the first record is zero

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_starting_units.py`
- Found by: an independent test (intake)

**How it showed.** A physics had its mass in grams, and recorded 0 until the particle was ten minutes old. A release of 2 kg was then recorded as 2 g. Without that switch the job is refused.

Promises: P86, P312.

**Cause.** Since the fix of sixth-05, `check_released_mass()` in src/physics/seeds/released_mass.cpp accepts any mass whose first record is the same for twice the release.

**Fix.** If the first record does not follow the release, the State is looked at. A number there that follows the release is its mass, and must have been converted. A first record of 0 in units such as `mol` passed for a conversion too, and no longer does.

**Cost.** A physics that keeps kilograms, records 0 at first, and converts only in `record` is refused, unless it is in Python and declares the keyword's units as kg.

A rate is caught if it adds up to the release's very number in the steps that [fourteenth-05](bug-fourteenth-05-a-threshold-lets-kilograms-become-grams.md)'s trial takes.

**What is left.** No program can catch the rest. A seed that keeps 2% of the kilograms by mistake, and one that rightly keeps 0.002% of the grams, both multiply by 0.02, and compile to the same library. So do kilograms a second over one hour and grams a second over 1,000. Judging such numbers by their size refused sound physics (tenth-04).

**Fixed in 0.14.0.** Units are [compared by their declarations](../units-by-declaration.md).
