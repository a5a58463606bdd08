# python-19: `tw.trace` from several threads kills Python

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_python_processes.py::test_threads_trace_and_read_at_once`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** Four threads, with a file or a Dataset, died of SIGSEGV within seconds.

**Cause.** netCDF is not thread-safe, and xarray locks only its reads and writes of values.

**Fix.** `netcdf.py` is the package's only way to it, and holds xarray's own lock for all of opening and writing a file.

**Cost.** Threads take turns at those. It leans on `NetCDF4DataStore` and xarray's lock, and was tried with xarray 2023.1 and 2026.9.

**Review.** An independent review tried 100 traces in six threads, of files and of Datasets in memory and in dask.
