# left-04: kilograms become grams with `plain=True`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_a_mass_that_is_switched_on_later_must_be_converted_too`
- Found by: a test of what the fix of [intake-04](bug-intake-04-kilograms-become-grams-if-the-first-record-is-zero.md) leaves

**How it showed.** A physics had its mass in grams, and recorded 0 at first. With `plain=True`, a release of 2 kg was recorded as 2 g, against P86 and P312. Compiled, the job is refused.

**Cause.** `masses_kept()` (src/physics/seeds/released_mass.cpp) looks for the mass in the State, which plain Python keeps to itself.

**Fix.** Plain Python sends the keyword `mass` with each answer, and it is kept as a second word of the State. The same check then judges it.

**Cost.** `plain=True` refuses what the compiled physics does.
