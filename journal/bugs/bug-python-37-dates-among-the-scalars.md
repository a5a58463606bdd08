# python-37: a physics reads a Dataset's dates and durations in other units than the file's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_physics_reads_dates_and_durations_as_the_files_numbers`
- Found by: a developer, comparing Datasets with their files

**How it showed.** A scalar of 48 `days since 2000-01-01` was read as 950,832,000, and one of 48 `hours` that xarray had decoded as 2.

**Cause.** What xarray had decoded was written in seconds since 1970, or in units that xarray chose.

**Fix.** It is written in the units that it was decoded from.

**Cost.** None.
