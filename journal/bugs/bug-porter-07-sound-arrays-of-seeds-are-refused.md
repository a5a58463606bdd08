# porter-07: sound arrays of seeds are refused

- Class: other promise
- State: open
- Test: `tests/bugs/porter-07-sound-arrays-of-seeds-are-refused.py`
- Found by: an independent test (porter)

**How it showed.** A keyword's array was refused if it spelt the keyword's own units otherwise: `Celsius` for `degC`, `µm` for `um`, `percent` for `%`, or `PSU` for `psu`. So were ten seeds at each of 5 and 50 degrees east on the equator, whose eleventh was taken for a row of totals. 0.11.0 traced them all. The steps in CHANGELOG.md, to convert the values and to delete the row, do not apply.

**Cause.** `ratio_of_units()` (src/job/unit_spellings.cpp) knows few spellings, and `check_units_of_one()` refuses what it cannot compare. `Totals::is_summary()` (src/job/totals.cpp) also judges arrays, and does not see that the rows after the supposed total repeat it.
