# python-50: the fill value of Zarr 3 or HDF5 is wind in a Dataset

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_formats_own_fill_value_is_missing_as_in_its_file`, `tests/system/test_datasets.py::test_the_marks_of_a_variable_that_was_renamed_and_changed_are_missing`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** By its path, a store with `fill_value = -9999` ended a particle as `missing_data`. Its Dataset blew it away at -9999 m/s. So did netCDF's default fill value after `rename` and `where`.

**Cause.** `fills.py` had the program's rules from before files-17, and looked for a variable in its file only by its present name.

**Fix.** It has that rule too, and `origins.py` finds how each sampled variable was stored. One that no file has by name gets the marks of the variables that it could have been: those that the Dataset lacks, and that are described alike. After `where`, xarray no longer knows where a Zarr store is. Then a wind's plain marks, such as -9999 and 1e20, are missing. A scalar's cannot be known.

**Cost.** A Dataset's file is opened for each variable that is sampled.
