# files-19: a missing file of one level is passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_level_that_braces_name_must_be_there`
- Found by: a developer, trying to break the fix of files-05; also an independent tester of the clients

**How it showed.** GRIB files split by level were named as `{200,300,500,850}.grib`, and one was lost. The wind was interpolated across that level, and the job was done.

**Cause.** A missing name was held only against times and members.

**Fix.** It is refused if it has a word of its own where the names of the levels differ.

**Cost.** `{500,850,surface}.grib` without the last is refused too. If a single level is left, nothing shows that the files were split by level, and only a lone file that differs by a number is caught.
