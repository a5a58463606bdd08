# python-50: the fill value of Zarr 3 or HDF5 is wind in a Dataset

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_formats_own_fill_value_is_missing_as_in_its_file`, `tests/system/test_datasets.py::test_the_marks_of_a_variable_that_was_renamed_and_changed_are_missing`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** By its path, a store with `fill_value = -9999` ended a particle as `missing_data`. Its Dataset blew it away at -9999 m/s. So did netCDF's default fill value after `rename` and `where`.

**Cause.** `fills.py` had the program's rules from before files-17, and looked for a variable in its file only by its present name.

**Fix.** It has that rule too, and `origins.py` finds how each sampled variable was stored. One that no file has by name gets the marks of the variables that it could have been: those that the Dataset lacks, and that are described alike. After `where`, xarray no longer knows where a Zarr store is. Then a wind's plain marks, such as -9999 and 1e20, are missing. A scalar's cannot be known.

**Cost.** A Dataset's file is opened for each variable that is sampled.

**Review.** An independent tester found two faults that this fix had caused. Both are mended.
A variable of the user's own got the marks of variables that were left out. Packed rain's default fill value unpacked to 0, so particles ended wherever the new variable was 0. A mark that is only guessed no longer counts if it is a round number (four digits at most) and not a plain mark such as -9999. So such a mark is a value in a variable that was both renamed and changed, as in 0.5.0 (`tests/system/test_datasets.py::test_a_variable_of_the_users_own_is_not_missing_where_it_equals_anothers_mark`).
And with netCDF4 1.7.1, which lacks `get_fill_value`, a wind with no `_FillValue` raised `AttributeError`. The package now asks for 1.7.2. With an older one all the same, it works without HDF5's own fill value, as 0.5.0 did (`tests/system/test_datasets.py::test_a_netcdf4_that_cannot_tell_the_fill_value_of_hdf5_will_do`).

**Review.** A second tester found a cost that stays. A user's own variable is missing where it equals, to five digits or more, the mark of a variable that was left out. `drop_encoding()` ends that. To pass such numbers would let -327.67 be wind again, which is worse.
