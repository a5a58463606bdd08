# wind-16: longitude is taken for latitude

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_longitudes_and_latitudes_are_not_swapped`
- Found by: an independent test (wind)

**How it showed.** Dimensions (xlon, xlat) were swapped, and so were `lon` and `lat` with each other's units.

**Cause.** The first sign of a role ended the inquiry.

**Fix.** Those names are known, and the chosen x and y are held against all their other signs.

**Cost.** A conflict needs the axes' `units`.
