# python-54: a physics reads dates and durations in other units after `where`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_dates_and_durations_keep_the_files_numbers_after_a_change`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** After `ds.where(mask)`, a scalar of 48 `hours` was read as 2, and 48 `days since 2000-01-01` as 950,832,000.

**Cause.** `where` drops the encoding, on which python-37's fix relied.

**Fix.** The file is asked. If nothing tells the units, durations are refused, and so are dates whose file has gone.

**Cost.** Durations that came from no file need `encoding["units"]`.

**Review.** An independent tester found that the dates of a Zarr store were still read wrongly. That is python-60.
A developer who followed that up found that this fix read the user's own dates in the units of any dates that were left out of the Dataset. Units that are only guessed now count only for a variable with a `standard_name` or `long_name`. Other such dates are refused until they have `encoding["units"]`, since nothing tells them from renamed ones (`tests/system/test_datasets.py::test_dates_of_the_users_own_are_not_read_in_the_units_of_others`).
