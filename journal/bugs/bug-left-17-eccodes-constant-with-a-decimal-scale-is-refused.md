# left-17: ecCodes' constant with a decimal scale is refused

- Class: other promise
- State: open
- Test: `tests/bugs/left-17-eccodes-constant-with-a-decimal-scale-is-refused.py`
- Found by: a test of what the fix of [client-04](bug-client-04-a-constant-grib-field.md) leaves

**How it showed.** A constant wind that ecCodes wrote with `decimalPrecision` was refused, against P91. The message gives a `grib_set` command that mends it.

**Cause.** ecCodes' 50 m/s has the bytes of the WMO's 5 m/s, so to accept one is to misread the other.

**Why it stays open.** `test_faint_signs.py::test_on_trust_eccodes_constant_has_the_bytes_of_the_wmos_tenth` shows that the two whole messages are equal. No reader can give both their right value, and a refusal is better than a wind ten times too strong.
