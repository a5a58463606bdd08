# wind-32: a refusal's advice gives a wrong answer

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_axes_in_degrees_are_found_beside_counts_and_under_other_names`, `test_the_right_calendar_is_among_those_offered`
- Found by: an independent test (wind)

**How it showed.** Counts of columns were to be given units of degrees, and the right calendar was not offered.

**Cause.** A bare count hid the longitudes beside it, and the message listed three calendars.

**Fix.** The longitudes are used, and all calendars are listed.

**Cost.** None.
