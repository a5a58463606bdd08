# clients-25: missing data of which xarray leaves no sign is taken for data

- Class: wrong answer
- State: open
- Test: `tests/system/test_datasets.py::test_a_mark_that_arithmetic_has_changed_is_not_wind`, `tests/system/test_datasets.py::test_a_scalars_fill_value_in_zarr_is_missing_after_a_change`, `tests/system/test_datasets.py::test_large_values_of_a_scalar_do_not_hide_its_fill_value`, `tests/system/test_going_on.py::test_a_copy_of_an_export_that_has_lost_a_variables_chunk_is_refused` (expected to fail)
- Found by: a developer, going through the limits of python-34, python-50 and clients-07

**How it showed.** A fill value that xarray had not masked was wind after `u * 0.9`. A scalar's fill value of Zarr 3 was read as -500 after `where`. An export that xarray had saved again as Zarr lost a chunk of `mass`, and particles went on from it with NaN.

**Cause.** xarray forgets how changed values were stored, and leaves out chunks that are all NaN. Sound data can be the same in every respect.

**Fix.** None is possible without refusing that. python-63 refuses a scalar with one of the usual fill values, but -500 may be a depth and 9999 a height. Nor does -9999 stand out in a scalar whose good values run from -1e15 to 6e15. A packed wind's mark lies next to its least value, so after arithmetic it is a wind like any other, and the file cannot tell whether the user has filled its holes since. A variable that is NaN for every particle, such as the time of an event that has not come, leaves the same store as a lost chunk. Mask fill values first, or give the files' paths. Go on from the export itself.

**Cost.** None.
