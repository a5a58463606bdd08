# audit-05: an export crashes if its file cannot be closed

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_export_safety.py`, `test_a_file_that_cannot_be_closed_is_an_error`
- Found by: an independent test (audit)

**How it showed.** `close()` of a NetCDF draft was made to fail with EDQUOT, which is how NFS tells of a quota. `export` ended by SIGSEGV with no message, against P14, and left the whole draft behind.
`reference -o` did the same, and both did if the file's last write failed. A failure of any earlier write gave exit 1 and a message. Nothing wrong was published.

**Cause.** Once HDF5 has failed to close the file, `nc_close` lists its open objects, and crashes in `H5Iget_name`. `NetcdfFile::finish` (src/export/netcdf_file.cpp) makes that call. `load_netcdf` (netcdf_library.cpp) guards only against the crash at exit that follows a failed close which has returned.

**Fix.** `NetcdfFile` holds a reference of its own to the HDF5 file. `nc_close` then only gives up netCDF's, and the last write and the `close()` happen in our `H5Fclose`, whose failure is an ordinary error. The draft is removed.

**Cost.** None.
