# exports-04: `degK/day` is refused for `degC/day`

- Class: other promise
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_units_may_be_spelt_as_pint_does`
- Found by: an independent test (seventeenth)

**How it showed.** An array in `degK/day` was refused for a keyword in `degC/day`. That was new with the fix of [porter-06](bug-porter-06-kelvins-are-taken-for-degrees-celsius.md).

**Cause.** `are_other_degrees()` (src/job/unit_spellings.cpp) told the scales apart in rates too, where their zeros do not count.

**Fix.** If both units are a temperature per something, degrees Celsius are compared as kelvins.
