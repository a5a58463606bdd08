# query-17: an export's times are rounded

- Class: other promise
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_an_exports_times_keep_their_fractions_of_a_second`
- Found by: an independent test (query)

**How it showed.** `tidewright_times` had `00:00:0.0999999`, and 50.015625 s as 50.0156.

**Cause.** Seconds were printed with six digits in all.

**Fix.** They are printed to a microsecond.

**Cost.** None.
