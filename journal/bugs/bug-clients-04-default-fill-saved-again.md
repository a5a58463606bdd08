# clients-04: netCDF's default fill value is traced as wind in a file that was saved again

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_the_librarys_mark_is_missing_in_a_file_that_was_saved_again`
- Found by: an independent tester of the clients

**How it showed.** A file had 9.97e36 where nothing was written. After xarray's `to_netcdf` or `to_zarr`, particles flew off at that speed,
with exit 0.

**Cause.** xarray does not mask the default, and gives the copy a `_FillValue` of its own. We took the default for missing only without one.
python-34 had mended this for Datasets alone.

**Fix.** Among floats the default is always missing.

**Cost.** Bits change for such files. The quick check of a block of floats makes one more comparison.
