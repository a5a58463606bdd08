# reader-07: seeds' hemispheres and zones are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (reader)

**How it showed.** `33.9,S,70.6,W` started in Pakistan.

**Cause.** As for wind-07 and user-03.

**Fix.** Such columns are refused.

**Cost.** The signs and zones must be put into the values.
