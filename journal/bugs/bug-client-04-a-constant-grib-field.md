# client-04: a constant GRIB field loses its decimal scale

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_doubtful_winds.py::test_a_constant_grib_field_with_a_decimal_scale`
- Found by: an independent test (client)

**How it showed.** 5 m/s was traced as 50.

**Cause.** ecCodes ignores the decimal scale of a field of no bits, against the WMO's formula.

**Fix.** Writers follow either reading, so it is refused, unless the constant is 0.

**Cost.** Such a message must be written with a `decimalScaleFactor` of 0, and the refusal gives the `grib_set` command.
That includes the constants that ecCodes writes with `decimalPrecision`, which 0.11.0 read rightly. Its 50 m/s and the WMO's 5 m/s are the same bytes, so to accept one is to misread the other.

`test_faint_signs.py::test_on_trust_eccodes_constant_has_the_bytes_of_the_wmos_tenth` shows that the two whole messages are equal, so the centre and the other keys cannot tell them apart either.
