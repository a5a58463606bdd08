# spec-02: a longitude with the sign bit misplaces a map

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grib_codes.py::test_a_western_longitude_may_have_the_sign_bit`
- Found by: an independent test (spec)

**How it showed.** A Lambert grid that began at -8° was put at -4.52°.

**Cause.** ecCodes reads it as 2155°, which was wrapped.

**Fix.** The sign bit is honoured, and a map's other angles out of range are refused.

**Cost.** None.
