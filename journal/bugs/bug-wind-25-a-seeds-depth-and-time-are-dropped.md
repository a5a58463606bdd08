# wind-25: a seed's depth and Time are dropped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_every_heading_of_a_role_counts_alike`
- Found by: an independent test (wind)

**How it showed.** On a single level, `depth` was replaced by the level, though `z` was kept. Beside `release`, `Time` was ignored, though `time` was refused.

**Cause.** `column_for()` gave up on a role that was not needed before it looked for its other headings.

**Fix.** It looks for all headings first.

**Cost.** On a single level, `depth` and `level` now give the recorded z. `depth [m]`, or `depth` where z points up, is refused there too.
