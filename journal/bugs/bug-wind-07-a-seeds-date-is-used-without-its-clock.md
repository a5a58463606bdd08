# wind-07: a seed's date is used without its clock

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (wind)

**How it showed.** With the columns `time` and `hour`, every particle left at midnight. Columns of time zones and hemispheres were ignored too.

**Cause.** No other column was watched once one gave times.

**Fix.** `UnusedColumns` watches them always. It refuses a time of day beside times that are all midnight, a second column named for the release, a zone that the times lack, and hemispheres beside unsigned degrees.

**Cost.** Those tables are refused. One with full times and a redundant `hour` still works.
