# left-17: ecCodes' constant with a decimal scale is refused

- Class: other promise
- State: open
- Test: `tests/bugs/left-17-eccodes-constant-with-a-decimal-scale-is-refused.py`
- Found by: a test of what the fix of [client-04](bug-client-04-a-constant-grib-field.md) leaves

**How it showed.** A constant wind that ecCodes wrote with `decimalPrecision` was refused, against P91. The message gives a `grib_set` command that mends it.

**Cause.** ecCodes' 50 m/s has the bytes of the WMO's 5 m/s, so to accept one is to misread the other.
