# reader-01: dask's processes garble a Dataset's wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_lazy_datasets.py`, `test_chunks_are_computed_in_slabs_and_written_by_this_process`, with a stand-in for dask's array
- Found by: an independent test (reader)

**How it showed.** With `scheduler="processes"` and HDF5's file locking off, `tw.trace` of a dask-backed Dataset traced a garbled wind. With locking on it raised OSError.

**Cause.** dask was asked to store the chunks, so several processes wrote one HDF5 file.

**Fix.** dask only computes, with the user's scheduler, in slabs of whole chunks. This process writes them.

**Cost.** A slab of up to 256 MiB is in memory, and computing no longer overlaps writing.
