# eleventh-02: a spit from east to west is still traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_a_spit_from_east_to_west`
- Found by: an independent test (eleventh)

**How it showed.** The spit of intake-01, turned to run from east to west, is still traced as a current of 750 m/s. A particle ended 280 to 1,200 km off.

Promises: P93.

**Cause.** `check_speeds()` in src/dataset/audit/values.cpp asks `is_spit()` only after `is_peak()`, which looks for flanks along a row alone.

**Fix.** The same questions are asked of the plane turned round. Most jets run that way too, so three values of the row must also be within 0.5% of the extreme.
