# files-09: `calendar` moves GRIB's dates by days

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_gribs_dates_and_steps_are_counted_in_the_jobs_calendar`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** With `calendar = "noleap"`, a run on 20 January had the winds of 8 January.

**Cause.** Dates became Gregorian seconds since 1970, which were then read in the other calendar.

**Fix.** Each message's date is counted in the job's calendar, and its step added. A day that the calendar lacks is refused.

**Cost.** The bits change for such jobs, which were wrong.
