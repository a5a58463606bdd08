# files-26: a sound file in a newer format of HDF5 is called damaged

- Class: other promise
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_newer_format_of_hdf5_is_not_called_damaged`
- Found by: an independent review of the readers of files

**How it showed.** A file written with `libver="latest"` was "damaged", and to be fetched again, which cannot help.

**Cause.** Every error of the library was taken for damage.

**Fix.** If the library does not know the version of a type or a layout, the message says so, and how to write the file.

**Cost.** None. The file is still refused.
