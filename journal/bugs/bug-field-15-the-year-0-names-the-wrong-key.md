# field-15: the year 0 names the wrong key

- Class: other promise
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_the_right_calendar_is_among_those_offered`
- Found by: an independent test (field)

**How it showed.** "days since 0000-09-01" was said not to be days since a date.

**Cause.** Two causes shared a message.

**Fix.** It has its own, which names `calendar`.

**Cost.** None.
