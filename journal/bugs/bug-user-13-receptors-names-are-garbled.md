# user-13: receptors' names are garbled

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_receptors_have_a_seed_files_dates_and_names_in_utf_8`
- Found by: an independent test (user)

**How it showed.** Names in Windows-1252 were exported with U+FFFD, and two became one.

**Cause.** Any bytes were taken for a name.

**Fix.** A name that is not UTF-8 is refused, with its line.

**Cost.** Such a table must be saved again.
