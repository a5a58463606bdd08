# files-42: a whole hour of the day is missing from braces, unnoticed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_an_hour_of_the_day_that_braces_name_must_be_there[00z-12z]`
- Found by: a developer, following a lead of the fix of files-05

**How it showed.** With `{jan,feb}_{00,12}z.nc` and both files of 12z lost, the wind was interpolated from midnight to midnight, and the job was done.

**Cause.** Even steps within a file were taken to show that no other file's times lie between them.

**Fix.** If the name of every file has the hour of its snapshots, in two digits, a missing name that differs from one of them only by another hour is refused.

**Cost.** None for sound input, unless a number that means something else is the hour of all snapshots over a day or more. The month is allowed for. Other names are files-45.
