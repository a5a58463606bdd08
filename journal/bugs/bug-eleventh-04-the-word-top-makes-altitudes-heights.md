# eleventh-04: the word "top" makes altitudes heights

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_the_order_of_altitudes_does_not_make_them_heights`
- Found by: an independent test (eleventh)

**How it showed.** A `height` with the comment "above mean sea level, from bottom to top" was taken for one above the ground. Going on from it to true heights was accepted. Going on to altitudes was refused, and so was a job over hills.

Promises: P93, P103.

**Cause.** Since the fix of intake-03, `datum_of()` in src/dataset/cf/datum.cpp ignores a comment that has "top", "site" or "station" anywhere.

**Fix.** Those words count only before the sea is named in the same clause, and not where they tell the levels' order. `places_something_else()` answers for `check_slopes()` too, which had the same mistake.
