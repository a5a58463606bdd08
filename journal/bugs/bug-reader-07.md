# reader-07: seeds' hemispheres and time zones are ignored

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-07-seeds-hemispheres-and-zones-are-ignored.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** A list of stations gives Santiago as 33.9,S,70.6,W. The particle starts in Pakistan. A column `timezone` beside `time` is ignored too, and the
time 2020-01-01_12-10, as in the name of a file, is 22:00.

Promises: P303 ("Anything ambiguous ... is refused"), P85. docs/job-file.md does say that other columns are ignored.

**Cause.** src/job/seed_columns.cpp, choose_columns() and UnusedTimes, look at unused columns only for times, and only if no column gives any.
src/field/calendar.cpp, parse_date(), takes a zone after a bare hour.

**Fix.** None yet. The plan is to mend the function that the cause names.
