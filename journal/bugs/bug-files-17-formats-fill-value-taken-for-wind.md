# files-17: a format's own fill value of -9999 is taken for wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_formats_own_fill_value_is_missing_if_it_is_a_mark`
- Found by: a developer, following a lead of the review of the readers of files

**How it showed.** A Zarr 3 store with `fill_value = -9999` and no `_FillValue` blew at -9999 m/s where a chunk was absent, and the job was done. So did a file written by h5py with `fillvalue`.

**Cause.** Only attributes, and Zarr 2's `fill_value`, named missing values.

**Fix.** The format's fill value is missing too if it is a mark. For floats that is -99 or less, 1e10 or more, or one digit repeated from 999 on. For integers it is an end of the type's range, or one digit thrice or more. A writer may also choose a common value, such as calm, so as not to store it, and that stays a value.

**Cost.** The bits change for such files. A fill value that is no mark, such as -1, still needs the attribute.
