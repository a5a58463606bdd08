# wind-22: calendar_type is ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_gfdls_calendar_type`
- Found by: an independent test (wind)

**How it showed.** Snapshots were dated 17 days early.

**Cause.** No `calendar` meant the standard one.

**Fix.** `calendar_type`, and failing that the file's own `calendar`, are heard.

**Cost.** Two calendars that differ need the key `calendar`.
