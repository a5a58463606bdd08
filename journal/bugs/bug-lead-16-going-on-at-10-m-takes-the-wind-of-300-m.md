# lead-16: going on at 10 m takes the wind of 300 m

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_going_on_does_not_change_to_a_wind_of_another_height_unasked`
- Found by: an independent test (lead)

**How it showed.** A particle ended 1,555 km off.

**Cause.** `from` skipped the check, so that particles which have sunk may go on.

**Fix.** It applies if the wind was chosen from the files, and is not the earlier job's. An export whose job named no wind either is taken to have had the same.

**Cost.** Such a job needs `wind`.
