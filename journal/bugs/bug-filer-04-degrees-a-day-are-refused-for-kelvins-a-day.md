# filer-04: `degC/day` is refused for `K/day`

- Class: other promise
- State: fixed
- Test: `tests/system/test_starting_units.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** A seed's array in `degC/day` was refused for a keyword in `K/day`, and the reverse, against P70. The numbers are the same. For `degK/day` it is taken.

**Cause.** `check_units_of_one()` (src/job/attributes.cpp) asks `are_other_degrees()`, which has the fix of [exports-04](bug-exports-04-kelvins-a-day-are-refused-for-degrees-a-day.md), only if both units are spelt as degrees.

**Fixed in 0.14.0.** Units are [compared by their declarations](../units-by-declaration.md).
