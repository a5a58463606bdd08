# files-43: all levels but one are missing from braces, unnoticed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_so_must_the_others_if_one_level_is_left`
- Found by: a developer, following a lead of the fix of files-05

**How it showed.** With `{0,1}_{300,500,850}.grib` and only the files of 500 hPa left, that level's wind served every height, and the job was done.

**Cause.** With one level left no files are joined, so nothing showed that they had been split by level.

**Fix.** If GRIB has a single pressure level, and every file's name has it in hPa, a missing name that differs from one of them only by another such number is refused.

**Cost.** None. Levels of 31 hPa and less could be dates, and are left to files-45 with other names.
