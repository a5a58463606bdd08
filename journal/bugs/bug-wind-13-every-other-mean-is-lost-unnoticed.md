# wind-13: every other mean is lost unnoticed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_every_other_mean_is_lost`
- Found by: an independent test (wind)

**How it showed.** Lost days were interpolated, though the bounds showed means of one day.

**Cause.** Bounds were heard only in a series of two.

**Fix.** The longest mean gives the step, if the series' own is about twice as long.

**Cost.** Means that were thinned on purpose need `longest_interval`.
