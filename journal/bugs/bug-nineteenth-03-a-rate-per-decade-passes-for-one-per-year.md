# nineteenth-03: a rate per decade passes for one per year

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_starting_units.py`
- Found by: an independent test (nineteenth)

**How it showed.** An array of 2 `degC/decade` was recorded as 2 `degC/year`, its keyword's units, against P70. So were `degK/month` and `degK/km` for `degC/day`, and `degK per day` for `degC/s`. `m/decade` is refused for `m/year`. Before the fix of [porter-06](bug-porter-06-kelvins-are-taken-for-degrees-celsius.md) all such degrees passed.

**Cause.** `check_units_of_one` (src/job/attributes.cpp) passes any two units with "deg" in them, unless `are_other_degrees` (src/job/unit_spellings.cpp) knows a factor. Since the fix of [exports-04](bug-exports-04-kelvins-a-day-are-refused-for-degrees-a-day.md), that returns for rates before it compares the scales, which refused the cases in `degK`.

**Fixed in 0.14.0.** Units are [compared by their declarations](../units-by-declaration.md).
