# intake-04: kilograms become grams if the first record is zero

- Class: wrong answer
- State: fixed in part: kilograms that C++ keeps as a rate or a share are unseen
- Test: `tests/system/test_kinds_of_quantity.py`, `test_a_mass_that_is_switched_on_later_must_be_converted_too`; `test_a_rate_must_be_converted_too` is expected to fail
- Found by: an independent test (intake)

**How it showed.** A physics had its mass in grams, and recorded 0 until the particle was ten minutes old. A release of 2 kg was then recorded as 2 g. Without that switch the job is refused.

Promises: P86, P312.

**Cause.** Since the fix of sixth-05, `check_released_mass()` in src/physics/seeds/released_mass.cpp accepts any mass whose first record is the same for twice the release.

**Fix.** If the first record does not follow the release, the State is looked at. A number there that follows the release is its mass, and must have been converted. A first record of 0 in units such as `mol` passed for a conversion too, and no longer does. With `plain=True` the State is in Python, and is not seen.

**Cost.** A physics that keeps kilograms, records 0 at first, and converts only in `record` is refused, unless it is in Python and declares the keyword's units as kg.

**What is left.** In C++ only the release's very number is known for kilograms. Judging the others by their size refused sound rates and shares (tenth-04): grams a second over 1,000 hours are the same number as kilograms a second over one.
