# client-07: a Dataset's packed `nodata` is traced as wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_harmless_gaps.py`, `test_a_datasets_packed_marks_are_missing_by_any_name`
- Found by: an independent test (client)

**How it showed.** Gaps that end a particle when the file is given by its path were a wind of -20 m/s when it was given as a Dataset.

**Cause.** Python asked the program only about CF's spellings of a missing value.

**Fix.** It hands over every attribute that may be one, and the program decides as it does for the file.

**Cost.** None.
