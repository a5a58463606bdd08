# porter-07: sound arrays of seeds are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_starting_units.py`; `tests/system/test_seed_meanings.py`, `test_a_site_whose_place_is_the_sum_of_the_seeds_above_it`
- Found by: an independent test (porter)

**How it showed.** A keyword's array was refused if it spelt the keyword's own units otherwise: `Celsius` for `degC`, `µm` for `um`, `percent` for `%`, or `PSU` for `psu`. So were ten seeds at each of 5 and 50 degrees east on the equator, whose eleventh was taken for a row of totals. 0.11.0 traced them all. The steps in CHANGELOG.md, to convert the values and to delete the row, do not apply.

**Cause.** `ratio_of_units()` (src/job/unit_spellings.cpp) knows few spellings, and `check_units_of_one()` refuses what it cannot compare. `Totals::is_summary()` (src/job/totals.cpp) also judges arrays, and does not see that the rows after the supposed total repeat it.

**Fix.** Units are respelt before they are compared: the scales of temperature, `µ`, raised digits, microns, per cent, practical salinity (which CF calls `1e-3`), litres, and small masses and amounts. An unlabelled row is no longer taken for totals if the next two rows have its place too.
Taking all units that cannot be compared was rejected: `ppb` would pass for `ppm`.

**Cost.** A spelling that is still unknown is refused, and the message says to set or remove the attribute. So is a single seed that lies far off, at exactly the sum of eight or more above it: it is the same table as one with totals.
