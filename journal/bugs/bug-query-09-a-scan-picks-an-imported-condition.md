# query-09: a scan picks an imported condition

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_an_imported_condition_does_not_hide_a_files_own_function`
- Found by: an independent test (query)

**How it showed.** `scan FILE.py` ran a condition that the file imported, and not its own function.

**Cause.** Any `Condition` was preferred to any function.

**Fix.** Both are candidates, and there must be one. A function that the file uses does not count beside a condition of its own.

**Cost.** Such a file needs `:NAME`.
