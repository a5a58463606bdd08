# python-36: `calendar=` shifts a Dataset's times by days or months

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_calendar_or_units_overrule_the_files_numbers`
- Found by: a developer, comparing Datasets with their files

**How it showed.** With `calendar="noleap"`, a Dataset that began on 2020-01-01 began on 2020-01-13, and with `360_day` on 2020-09-23. Its
file began on 2020-01-01. `units` for the time were refused.

**Cause.** Dates were written as seconds since 1970 in their own calendar, and the job then counted those in another.

**Fix.** If `calendar` or `units` overrule them, dates are written as the numbers that their file had. Dates that came from no file keep
their days in the other calendar, and one that it lacks is refused.

**Cost.** None.
