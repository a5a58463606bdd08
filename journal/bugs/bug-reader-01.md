# reader-01: dask's processes garble a Dataset's wind

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-01-dasks-processes-garble-a-datasets-wind.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** `tw.trace(tw.rk4, xarray.open_mfdataset(files), ...)` while dask computes in processes: scheduler="processes", or any distributed.Client.
With HDF5_USE_FILE_LOCKING=FALSE, as many HPC sites set it, the call succeeds and traces another wind than the Dataset's.
Without that variable it raises a bare OSError. Needs dask.

Promises: P292 ("A Dataset is traced with its present values"), P91, P70.

**Cause.** python/tidewright/netcdf.py, write(): `writer.sync()` stores the chunks with the session's scheduler, under a lock that holds in one
process only, while this process still has the file open. So several processes write one HDF5 file at once.

**Fix.** None yet. The plan is to mend the function that the cause names.
