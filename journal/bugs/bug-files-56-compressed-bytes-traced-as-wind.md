# files-56: the compressed bytes of some NetCDF-4 files are traced as wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_formats.py::test_hdf5_whose_filter_only_the_library_decodes_with_any_index_of_chunks`
- Found by: an independent tester of the clients and readers

**How it showed.** A file in HDF5 1.10's format, with an unlimited time and szip or scaleoffset, gave other trajectories than the same values with gzip. With large chunks it was called damaged.

**Cause.** A chunk that only the library can decode is moved to a variable in memory. That variable took the original's creation list, with the state of its index of chunks. The library took that state for a mask of filters to skip, and skipped them all, our check of the size too.

**Fix.** The copy's layout is set afresh. A chunk whose size was not checked is an error.

**Cost.** None.
