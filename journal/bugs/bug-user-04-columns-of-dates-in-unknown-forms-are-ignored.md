# user-04: columns of dates in unknown forms are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (user)

**How it showed.** A column `date` with `20200102_06`, or `year,month,day,hour` with a short year, was ignored. All seeds left at the start.

**Cause.** Only values were judged, by a list of forms.

**Fix.** Headings are judged too, as for wind-17.

**Cost.** A table without times, but with a `year` or `date` that means something else, needs `release`.
