# files-13: a sound, sparse NetCDF-4 file is called damaged

- Class: other promise
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_large_netcdf4_file_with_many_chunks_unwritten_is_read`, `tests/system/test_files_meaning.py::test_a_chunk_that_a_damaged_index_hides_is_not_taken_for_unwritten`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** A file of 800,000 chunks, a quarter of them unwritten, was refused: "reading it never ends".

**Cause.** To be sure that a chunk was never written, the whole index was walked, for each such chunk.

**Fix.** A page of 2,048 chunks is checked at once: a binary search finds where it begins in the walk's order, and the walk must have as many chunks there as were found.

**Cost.** None.

**Review.** An independent review tried 19 random sparse files, with dimensions in any order, against 0.4.0.
