# query-12: growing histories hang a scan

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_a_history_that_grows_is_not_compiled_for_each_length`
- Found by: an independent test (query)

**How it showed.** A condition with the lags 1 to 900 had no answer after a minute.

**Cause.** It was compiled afresh for each longer history.

**Fix.** The history doubles while the condition is explored, and is cut to what was used at the end.

**Cost.** At most one more pass.
